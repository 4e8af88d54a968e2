# Under systemd, a restore on new machines started an empty cluster

**Id:** `operator/systemd-restore-on-new-machine-starts-empty`

**Found by** a model tester of the operator's tools.

**How it showed.** On machines without `/var/lib/docfed`, `restore --data-dir /etc/docfed --all` exited with 0. The units then started a healthy cluster in which a complete `count(*)` was 0 of 3, and creating order 1 again got 200. If `/var/lib/docfed` existed without the nodes' directories, `restore` failed with "permission denied". The tester's script runs the unit's `ExecStart` and emulates `StateDirectory=`. systemd itself was not run, before or after the fix.

**Cause.** The fix of [systemd-restore-starts-empty](systemd-restore-starts-empty.md) chose a node's directory by what exists, and systemd creates the state directory at the first start. `restore` therefore chose `/etc/docfed/nodes`, and the node chose its new, empty state directory, which skipped its check for data elsewhere.

**Fix.** `ClusterDirectory.getNodeDirectory` chooses by where the data is, so the unit refuses to start empty and names the directory whose contents to move. That also covers a change from `cluster start` to the units. `restore` refuses before any change while a unit's directory is missing and cannot be created, and prints the `install` command. `restore --all` now also deletes the definition files of unrestored nodes that run outside `DIR/nodes`, which was found by reading.

**Test.** `SystemdDirectoryTest`, in which two tests fail with the earlier logic.

**Cost.** A new machine needs one `install` command before a restore. A new `/etc/docfed` that is meant for `cluster start` needs its node directories created too.
