# Amendments hung while the disk of a shard's only replica was frozen

`leads/stalled-disk-holds-amendments`

**Found by** a model, as a lead, and reproduced by a model developer with `fsfreeze`.

**How it showed.** A create of 500,000 items had no answer after 100 s. The second and third amendments of one document took 30 s, and one got a 429 that blamed other amendments. The node had reported its stall after about 10 s.

**Cause.** Only imports ended at a detected stall. A prepare waited for its deadline, which grows by a second for each chunk, and each batch of a document's queue waited anew.

**Fix.** A stalled node fails its queued and running prepares, and refuses new ones. In the same run the create got 503 after 17 s, the queued amendments after 11 s, and a later one at once. The resend committed after the thaw.

**Test.** `StalledReplicaTest.onlyReplicaWithAStalledDiskFailsPreparesBeforeTheirDeadline`, seen to fail without the fix.

**Cost.** A large amendment no longer outlasts a stall of more than 10 s, and must be sent again.
