# A download changed codes, or differed from the screen

**Id:** `console/download-changes-values`

**Found by** a model tester of the console area.

**How it showed.** A spreadsheet read the downloaded code `0101500000` as 101500000. A partial download did not name the missing source. After the user's row filter had changed, a download silently had other rows than the screen. A new query cancelled a download without a message.

**Cause.** The console escaped only formulas. A download is a new query at the same snapshot, so unlike a cursor it ran under the current policy.

**Fix.** The console escapes what `docfed sql` does. The file's name lists the missing sources. The download is refused if the user's account differs from when the result was read, and a cancelled one is reported. A partial sum with no known value is still blank: the API defines aggregates over the known values, and the file's name marks it.

**Test.** The browser tests in `result-claims.test.js`. It was seen to fail without the fix.

**Cost.** One more small request beside each query of the console.
