# Versions decrease across two recoveries

Fixed.

**How it showed.** Each recovery numbered its commits from a random 16-digit number. A second one from the same backup was as likely to begin below the first as above, so a client that keeps the higher `_version` kept the older document.

**Fix.** The rebaseline of a database from a lost history first moves the log's next number above that history (`Command.SkipNumbers`). It is an entry of the log, so all members choose the same number, whichever machine reads the database.

**Test.** `CommitGapTest.numbersExceedThoseOfALostHistoryAlsoAfterTheFirstCommit`, and the second recovery in `RecoveryTest`.
