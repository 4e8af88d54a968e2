# The results page made untrue claims, and lost SQL

**Id:** `console/misleading-results`

**Found by** a model tester of the console area.

**How it showed.** After an amendment, Back showed the old result without a notice. An empty partial answer said "Nothing matches". "Is up to 9999-12-31" failed, and "is" could not find a value with outer spaces. Unsent SQL was lost by Back and Forward, or overwritten by a stale "Undo". A link with `10,000` did not run in another locale.

**Cause.** Each had its own cause in the results and search pages.

**Fix.** A kept result says that it precedes the user's amendment. An empty partial answer says that no match is certain. The last day ends at the last timestamp, and "is" matches the text both as typed and trimmed. Edits are stored for each link, an edit removes "Undo", and links hold plain numbers.

**Test.** The browser tests in `result-claims.test.js`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
