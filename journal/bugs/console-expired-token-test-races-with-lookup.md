# A console test raced with the editor's lookup

`tests/console-expired-token-test-races-with-lookup`. A defect of the test, not of the product.

**Found by** a model developer who read the console's tests for races. It is not known to have failed in CI.

**How it showed.** "OpenID Connect signs in with PKCE, and returns to the draft after the token expires" types the status `HELD`, stores an expired token, and clicks Preview. On a new federation, with a temporary pause of 1 s before the click, the click timed out.

**Cause.** 400 ms after an edit, the editor queries for other spellings of a value that is not in its sample. That query got the 401, and the sign-in page replaced the form. In the full suite, earlier test files commit `HELD`, which hides the race.

**Fix.** The test aborts queries while the token is expired, so only the preview can get the 401. Its assertions are the same.

**Test.** With the pause, the new test passed on that federation, and 10 of 10 times with a status outside the sample.

**Perturbations that found nothing.** All 73 browser tests passed once each with response delays of 0 to 400 ms, with the page's CPU throttled fourfold, and with 250 ms after each browser action.
