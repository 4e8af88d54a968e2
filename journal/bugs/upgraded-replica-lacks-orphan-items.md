# A replica that an earlier release copied lacks the rows without a header

`known/upgraded-replica-lacks-orphan-items`. **Open.**

**Found by** a model tester of upgrades and adoptions.

**How it shows.** A managed PostgreSQL source with two replicas has an item of order 99, which does not exist. Release 77807e3b fills the empty replica. After the upgrade, order 99 is created. One replica answers with the item and the other without it, both at `_version` 2.

**Cause.** That release's copies omitted such rows. Copies now include them, but an existing copy is recorded as matching the adopted rows, and nothing compares the replicas.

**No fix was built.** The upgrade step is to copy the replica again. A checksum of all keys at the upgrade would detect the difference, but it would also refuse that release's backups, which omit the same rows. Putting the joined rows into the create's commit helps only if the mediator has read the complete replica. A direct comparison between the replicas is untried.

**Test.** The script of this name, which is expected to fail. It reproduces the earlier release's copy by deleting the row.
