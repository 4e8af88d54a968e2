# Invalid text was committed with replacement characters

**Ids:** `files/amend-replaces-invalid-text`, `core/amendment-text-altered`

**Found by** model testers of the files and core areas.

**How it showed.** `docfed amend` with a Latin-1 argument stored `M\uFFFDller` and exited with 0. A `reason` with an unpaired surrogate committed, and the history showed `?`. The limits of `reason` and `amendment_id` counted UTF-16 units, so 6,000 emoji were refused as more than 10,000 characters.

**Cause.** The JVM replaces an argument's undecodable bytes before the program sees them. `RequestParser` checked only the `String` length of `reason`.

**Fix.** Every command refuses an argument with U+FFFD, which covers SQL statements, parameters and row filters too. `RequestParser.readText` refuses an unpaired surrogate, and counts code points.

**Test.** `ClientCommandsTest.argumentWithUndecodableBytesIsNotSent`, and a case of `AmendmentOperationsTest.refusesWithTheCauseAndChangesNothing`. It was seen to fail without the fix.

**Cost.** Text with a real U+FFFD must come from a file or the standard input.
