# A half of a split shard keeps a dropped document after a rollover

Fixed.

**Found by** a model tester, by reading the code.

**How it showed.** A shard is split. A document with a large id is created and dropped, and the source later gets a range that begins below that id. A replica whose disk had the create but not the drop became ready with the document. `count(*)` gave 20,002 for 20,000.

**Cause.** A child filtered its lineage's commits by the ids that it has under the present ranges, and so skipped the drop.

**Fix.** Commits, imports, copies and backups are filtered only by the stripe within the child's own range, which no later range changes (`Shard.inheritsId`).

**Test.** `SplitCopyTest.childWithAnOldDiskReplaysTheDropOfAnIdThatALaterRangeHasTaken`.
