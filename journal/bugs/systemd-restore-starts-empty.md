# Under systemd, `restore` filled a directory that no node reads

**Id:** `operator/systemd-restore-starts-empty`

**Found by** a model tester of the operator's tools.

**How it showed.** With the plan in `/etc/docfed` and the data in `/var/lib/docfed/NAME`, `restore --all` exited with 0. The nodes then started empty, created a new log, and answered a complete `count(*)` of 0.

**Cause.** `restore` always wrote to `DIR/nodes/NAME`, and the shipped unit passes another `--data-dir`.

**Fix.** `ClusterDirectory.getNodeDirectory` is the one definition for all commands. It follows a link that `docfed node` leaves when it runs elsewhere, and knows the shipped unit's paths, since that unit cannot write to its configuration directory. A node refuses to start empty while the expected directory holds data.

**Test.** `NodeLinkTest`, which calls the new methods and so does not compile without the fix. The tester's script shows the bug on the earlier build.

**Cost.** None in speed, availability or format.
