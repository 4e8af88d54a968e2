# An empty partition of another role stopped its source

`leads/unowned-partition-stops-source`

**Found by** a model developer who followed a model tester's lead.

**How it showed.** A superuser created an empty partition of a managed table. The next read failed with "permission denied for table first_lines".

**Cause.** The node tried to create its statement trigger on the partition, and to read it directly. Its role has privileges only through the parent.

**Fix.** `WriteGuard` skips partitions that the role does not own. They inherit the row trigger, which refuses other sessions' writes. `TableChecksums` judges an unreadable new partition by its file size, and scans the parent unless that is 0.

**Test.** `SideSchemaTest.usesAnEmptyPartitionThatAnotherRoleOwns`, which failed without the fix.

**Cost.** `TRUNCATE` of such a partition is detected instead of refused. Creating the row trigger, at the adoption or for an appended field, still needs privileges on every partition.
