# A mirror's new load does not raise the version of a document that was amended meanwhile

This bug is open. When every replica of a mirror has lost its rows, the reset raises the floor of all versions. Nothing raises it again at the commit of the new load. A document that an officer amends between the two keeps that version, although the load brings in the owner's later change, so `expected_version` misses it.

An independent tester's last recorded run flagged 103 of 5,579 answers after a reload, and traced the first of them to this. The likely fix is to raise the floor with the load's commit. It has not been tried. The script `reload-keeps-version` shows the bug.
