# A complete MongoDB dump is refused once the view has been widened

`mongo-http/widened-view-refuses-complete-dump`

**Found by** a model tester of the mapping area.

**How it showed.** The released build appends a field. Dump the database, upgrade, widen the view from `region = 'N'` to `IN ('N', 'S')`, and restore the dump. The node stayed `recovering` with "lacks the values that shard shop adopted at commit 4". No release had the bug.

**Cause.** An adoption commit's checksum was computed over the selection of its time, and verified over the current one.

**Fix.** The manifest now ends with the views, and a node with a wider selection sums only the rows that those select. That also applies to the commits of an appended field, a replaced constant and a forced adoption. The upgrade records the registered views, in case its first start has a wider file.

**Option, not built.** Trying every earlier selection needs no manifest entry, but costs a scan for each.

**Test.** `RemappedDatabaseTest.acceptsADumpOfAnEarlierReleaseAfterAWidening`, which covers the upgrade's commit only.

**Cost.** The encoded views in each adoption commit.
