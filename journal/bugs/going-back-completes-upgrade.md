# Going back from an unfinished upgrade completed it

Fixed.

**Found by** a model tester of upgrades.

**How it showed.** During an upgrade, the operator restored the link and repeated the command, as the manual says. It restarted the remaining nodes with the new release, and the feature level rose.

**Cause.** The command joins a running rollout, for which the agents had already been replaced. An agent starts nodes from its own installation.

**Fix.** The earlier release's command cannot be changed, so the agent does it: if its launcher leads to another file during a rollout, it counts itself and its nodes as outdated again.

**Test.** `NodeSupervisorTest`.
