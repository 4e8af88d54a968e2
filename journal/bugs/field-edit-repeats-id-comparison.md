# Each edit of a field repeated a database's comparison of ids

Fixed. No answer was wrong.

**Found by** a model tester of `cluster apply`.

**How it showed.** Adding a field stalled two managed partitions for 5.5 s, with 503s. With one partition stopped, the other stayed `recovering`.

**Cause.** A passed comparison was recorded with the source's views, including their fields. Each partition then compared all ids again, and waited for the other to finish its switch.

**Fix.** The record holds only the selections that decide the shard's ids.

**Test.** `DatabaseEditTest.addsAFieldWhileAnotherPartitionIsStopped`.
