# Signing out left a user's draft and SQL to the next user

**Id:** `console/sign-out-leaves-data`

**Found by** a model tester of the console area.

**How it showed.** After a sign-out, a second tab still showed the draft and could commit it. Back showed and ran the previous user's SQL. After a revocation, the next user of the tab saw the unsent SQL.

**Cause.** The token and the queries are in each tab's session storage and history, and nothing recorded whose they were.

**Fix.** `session.js` broadcasts a sign-out to that user's other tabs. It records the owner of the session storage and of each history entry. Another user's sign-in clears the storage and reloads the page, and an entry of another owner loses its query when it is reached. The browser's own list of visited addresses is out of a page's reach.

**Test.** The browser tests in `sign-out.test.js`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
