# A mirror of a deposed PostgreSQL primary stayed fresh

**Found by** model testers of the known issues and of live sources.

**How it showed.** A standby was promoted while the old primary kept answering. With both in the URL, 137 of 137 `current` answers were wrong, without end. Behind a proxy, they were for up to 2 s. If the first host was dead instead, capture restarted every 15 s, and a long scan never ended.

**Cause.** The driver takes the first primary of the list, and the check asked only that one, every 2 s. Its login timeout equalled the connect timeout of one host, and its failure ended the session.

**Fix.** `PrimaryProbe` asks all hosts concurrently, off the capture thread. A barrier carries the time before the last round that found only the stream's server. Another primary ends the session, and none starts while there are two. An inconclusive round only withholds that time. A read-only source with several hosts runs a round for each second in which it is read, also with `targetServerType=primary`, which a tester found missing. The login timeout grows with the hosts.

| Option | Verdict |
|---|---|
| Follow the primary with the later timeline | A standby that is promoted for a drill would replace the real database |
| Stop while a host is unreachable | A standby's outage would stop the source. It cannot be told from a partition behind which the standby was promoted, so only the owner's fencing covers that |
| Keep the probes' connections open | Misses a changed name or proxy. Only the last one to a standby is kept, for a round in which it admits no new one: a tester had made the source stale by filling its `max_connections` |

**Cost.** Four connections a second to each host, instead of one in two seconds. A source stops while its URL has two primaries, also if it follows the right one, and grows stale while a running host refuses the login and has no kept connection. Only the node's log then names that host. A host that dies delays freshness once, by up to 4 s.

**Tests.** `DeposedPrimaryTest` of the system tests, and `StandbyTest.refusesTwoPrimariesButNotTwoAddressesOfOne` and `connectsToThePrimaryAfterAHostThatNeverAnswers`. All failed before.
