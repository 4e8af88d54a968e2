# `recover` on many machines starts mediators too early, and no agents

**Found by** a model tester of the operator's tools.

**How it showed.** For 10 s, a mediator reported an acknowledged amendment as `aborted`, while another machine was still recovering its database. Afterwards no agent ran, so a killed node stayed down.

**Cause.** Each machine started its mediators after its own databases, and started only nodes.

**Fix.** It first waits until the kept node of every managed database is ready, which follows the commits of its ids. The agent starts last. A machine with nothing to fill no longer requires that the others are stopped.

**Test.** `PlannedRecoveryTest`. It failed without the fix, before its assertion on the agents.
