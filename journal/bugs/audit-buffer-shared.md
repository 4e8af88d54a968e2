# One user's large statements got others refused with `AUDIT_LOG_UNAVAILABLE`

`access/audit-buffer-shared`. Found by a model tester of the access area.

**How it showed.** 40 connections of one analyst sent statements of 990,000 control characters, whose records take 6 MB each. 17 to 60% of another user's queries got 503.

**Cause.** All users shared the file's 64 MiB of unsynced records, and any record was refused while those were full.

**Fix.** `LargeRecordLimiter` makes a record of more than 16,384 characters wait before it is encoded, without its slot, until its user has less than a million unsynced characters and all users less than three million.

**Test.** `AuditTest.largeStatementsOfOneUserGetNoRequestRefused`.

**Cost and limits.** Such statements still take their full size on disk.
