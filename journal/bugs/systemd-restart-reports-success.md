# Under systemd, `cluster restart` and `cluster down` reported success and stopped nothing

**Id:** `operator/systemd-restart-reports-success`

**Found by** a model tester of the operator's tools.

**How it showed.** With nodes run by the unit's `ExecStart`, `cluster status` showed them as "down (no process)". `cluster down` printed "2 nodes down" while they kept answering. `cluster restart shop` printed "ready" and exited with 0, but only spawned a second process, so an edit or a new certificate was not loaded.

**Cause.** `NodeProcesses` knew only pid files, which `docfed node` does not write. The old process answered the readiness probe.

**Fix.** Without a process of its own, `NodeProcesses` looks for a `docfed node` process with the node's name and this cluster file. `status` and `start` count it as running. `restart` refuses before it stops anything. `stop` and `down` stop their own nodes, and then fail with the others' pids and the `systemctl` commands.

**Rejected.** A signal does not stop a unit with `Restart=always`. A probe of the address would take another cluster on the same ports for this one. A probe of the directory's lock could make a starting node fail. A first version resolved `--config` in its own mount namespace, where another namespace's `/etc/docfed` counts as this one.

**Test.** `SupervisedNodeTest`, in which `restart` exits with 0 without the fix. systemd itself was not run.

**Cost.** One scan of the process table for each stopped node in `start` and `status`, and one in `stop`, `down` and `restart`.
