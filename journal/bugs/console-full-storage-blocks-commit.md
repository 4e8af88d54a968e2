# "Commit" did nothing when the browser's storage was full

**Id:** `clients/console-full-storage-blocks-commit`

**Found by** a model tester of the clients and connectors.

**How it showed.** An officer edited a header and four items with about a million characters in each text. The preview was right, but "Commit" sent nothing and showed nothing, and the stored draft lacked the last edits.

**Cause.** A draft holds its original rows. `localStorage` refused it with `QuotaExceededError`, which nothing caught.

**Fix.** The form reports the refusal after each edit and at "Commit". It still sends no amendment that the stored draft does not record, because a reload would lose its unknown outcome.

**Test.** `lost-edits.test.js`, "a draft that the browser cannot store is reported, and commits once there is room", seen to fail without the fix.

**Cost.** None. Rows that exceed the browser's quota need `docfed amend`, as before.
