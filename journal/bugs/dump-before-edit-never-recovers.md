# A dump from before an appended field could not be restored

`postgres/dump-before-edit-never-recovers`, `operator/old-dump-after-appended-field`

**Found by** model testers of the PostgreSQL store and of the operator's tools.

**How it showed.** After the restore, the node stayed `recovering` with "the rows of table orders differ from those that docfed has written", although no row did.

**Cause.** The restored table has new OIDs, so it is verified. The sum over the current columns was compared with the stored sum over the earlier ones.

**Fix.** `TableChecksums` verifies with the columns and time zone of the stored signature, and only then starts a new sum.

**Test.** `AppendedFieldTest.verifiesRewrittenTableWithTheColumnsOfItsChecksum`.

**Cost.** One more scan after an edit of the mapping.
