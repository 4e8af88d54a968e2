# The refusal of an oversized row disclosed the length of hidden texts

`access/row-size-error-discloses-hidden-length`. Found by a model tester of access control.

**How it showed.** A preview of 1,000,000 characters in each of eight fields got `a row of docs has 8001234 bytes of text`, so the hidden text had 1,234 bytes.

**Cause.** The check measured, and printed, the merged row.

**Fix.** The message has no count. Since a binary search on the refusal would still give the length, an earlier check counts each hidden text as 1 MiB, and refuses visible texts that grow beyond the rest.

**Test.** `RefusalPolicyTest.rowSizeLimitIsIndependentOfHiddenTexts`, for headers and items, which failed without the fix.

**Cost and limits.** A lower limit for such users. It is at least 512 KiB, so that a user with eight hidden texts can still write.

**Above 7 MiB.** The whole row's check still followed. With 7,600,000 hidden bytes, the longest accepted note had 264,320, which gave the exact number. For such a user only the visible texts are limited now, so a row can reach 8 MiB, which a commit holds like an adopted row. A limit of 14.5 MiB remains, because users with disjoint policies could each add 512 KiB. `rowSizeLimitIsIndependentOfHiddenTextsAboveSevenMebibytes` covers it.

**The same kind.** A preview skipped the sources' dry run above 1 MiB of changes, hidden texts included, so a value that the database refuses got 400 or 200 by their length. It now counts hidden texts instead of measuring them. `HiddenFieldProbeTest.previewTriesItsChangesWhateverTheLengthOfAHiddenText` failed without that.
