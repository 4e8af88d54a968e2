# A large amendment stopped the amendments of a table with a trigger

`sources/refused-large-amendment-stalls-source`

**Found by** a model tester of the fixes for managed databases.

**How it showed.** Another source refused a create of 100,000 items. Every amendment of the items' table, which had a trigger, then got 503 for at least 71 s. Before commit 4d11b8cd the delay was 2 s. In one later run a valid create, the script's control, also delayed them for 64 s.

## The refused amendment

**Cause.** Since that commit, `ChangeTrials` repeated an undecided large amendment in the trial of every other one, for a minute. A node could not tell an abandoned amendment from one that waits for a slower source.

**Fix.** The mediator keeps a call open at each replica, as a lease, from the prepare until its attempt has ended. The call also ends if the mediator's process does. A large amendment without a lease is not repeated: other changes wait, and the node fences it. After a refusal the mediator also cancels the prepares that still run. Safety rests on the fence alone, so a lost lease costs at most a retry.

**Option not taken.** A fence after a fixed time would keep an amendment from ever committing if its other source is slower than that.

**Test.** `ChangeTrialTest.fencesChunksWithoutALeaseInsteadOfRepeatingThem`, `largeChangeIsAbandonedOnceAllItsLeasesAreCancelled` and `AmendmentOutcomeTest.refusedLargeAmendmentCancelsItsLeaseAndItsPrepares`, all seen to fail without the fix.

## The valid amendment

**Cause.** An `ANALYZE` of the nearly empty table between the trial and the commit reproduced the control's delay, and autovacuum can run one at any time. The writer's statements are planned once, for ten rows, and then joined each chunk to the growing table without an index.

**Fix.** A change that writes 500 rows or more analyzes the table in its transaction, unless the statistics already show ten times as many. Partitioned tables are left alone, because their `ANALYZE` reads every partition.

**Attempt that failed.** Leaving out tables that were never analyzed kept their cached sequential scans, and later small amendments took up to 2.6 s.

**Test.** `TrialTest.largeChangeUpdatesTheStatisticsOfASmallTable`, seen to fail without the fix.

## Measured

Four clients amended other documents beside a create of 100,000 items, on four cores of a shared machine, in one run each.

| the create | before | after |
|---|---|---|
| is refused at once by the other source | 503 for 71 s | no failure, slowest 0.3 s |
| is refused only after its trial here | not run | one 429, slowest 8.8 s |
| commits, while `ANALYZE` runs repeatedly | 503 for over 60 s | no failure, slowest 3.3 s |

**Cost.** One more RPC method. If a mediator is paused or cut off while it holds a lease, trials still repeat its amendment for up to a minute.
