# A resumed source was reported as ready, and the next query got 503

**Id:** `known/ready-source-refused-after-pause`

**Found by** one failure of `ScaleFailuresTest.sourceCrashDuringStreamingNeverYieldsAWellFormedBody` on a busy machine. A model tester of the known defects found the cause.

**How it showed.** Sources were paused until queries got 503, and then resumed. As soon as `GET /v1/cluster` listed them as `ready`, a query to the same mediator got 503 `SOURCE_UNREACHABLE`, in 2 of 48 rounds. A retry succeeded within 50 ms.

**Cause.** After an inactivity timeout, a `Link` fails its calls at once until its own new connection has finished a handshake. A mediator has several links to a node: the monitor's, and one for each lane of the queries. Each recovered separately, and the monitor's could be first.

**Fix.** The transport records when each node last sent anything, on any connection. A link whose timeout is older than that discards its pending attempt, whose packets may have been lost, opens a new connection, and lets the call wait for it. Probing through the queries' own `Peer` would have left the bulk lane, and every other pair of clients, in disagreement.

**Test.** `ReconnectionTest.nodeThatAnswersOneConnectionIsReachedOnAnotherThatTimedOut`, which fails on both lanes without the fix. A proxy makes the race deterministic.

**Cost.** One more store for each read from a socket, which was not measured.
