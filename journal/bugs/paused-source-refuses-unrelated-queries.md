# A paused source got unrelated queries refused with 429

**Id:** `known/paused-source-refuses-unrelated-queries`

**Found by** `ScaleFailuresTest.pausedSourceHoldsNoThreadsAndStopsNoQueryThatDoesNotNeedIt`, which failed at times on 2 or 3 cores. A model tester of the known defects reproduced it.

**How it showed.** On two busy cores, clients sent 400 lookups a second, half of which needed the source `lab`. After `lab` got SIGSTOP, up to 775 of 1,000 lookups that did not need it got 429. The same load passed without the pause.

**Cause.** Queries that wait for the paused node hold their slots until the transport's inactivity timeout, which is 1.2 to 4.8 s. The other queries finish through the few remaining slots. `OverloadDetector` saw completions beside a growing queue, which is its definition of overload, and the lane shed its backlog. An earlier rule, one turnover of the slots, only raised the number of completions needed.

**Fix.** The detector now asks the transport whether a node is stalled, instead of inferring it from the queue. While the queue stands, `Transport.hasStalledPeer` pings each node that calls wait for. If a ping stays unanswered for 250 ms, the count of congested windows restarts. This covers sources, view nodes, commit-log nodes and other mediators, on all three lanes.

Silence alone was rejected as the signal: a slow source is silent between bursts of responses, and would have switched off the detection of real overload. Releasing the slot of each waiting query was rejected too, because it removes the bound on running queries.

**Test.** `FairLaneTest.refusesNothingWhileRequestsForAStalledPeerLeaveOneSlotToTheOthers`, which fails without the check, and `ReconnectionTest.peerIsStalledFromAnUnansweredPingUntilItsCallsFail`.

**Cost.** A real overload that begins during a node's stall is refused up to one inactivity timeout later. A lane with a standing queue sends up to ten pings a second to each busy node.
