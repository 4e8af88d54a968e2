# The refusal of an oversized row disclosed the length of hidden texts

`access/row-size-error-discloses-hidden-length`. Found by a model tester of access control.

**How it showed.** A preview of 1,000,000 characters in each of eight fields got `a row of docs has 8001234 bytes of text`, so the hidden text had 1,234 bytes.

**Cause.** The check measured, and printed, the merged row.

**Fix.** The message has no count. Since a binary search on the refusal would still give the length, an earlier check counts each hidden text as 1 MiB, and refuses visible texts that grow beyond the rest.

**Test.** `RefusalPolicyTest.rowSizeLimitIsIndependentOfHiddenTexts`, for headers and items, which failed without the fix.

**Cost and limits.** A lower limit for such users. It is at least 512 KiB, so that a user with eight hidden texts can still write. Hidden texts above 7 MiB in one row can therefore be detected.
