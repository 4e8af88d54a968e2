# A resend was refused, instead of pending, if its second token check failed

`history/resend-refused-during-token-check`

**Found by** a model developer, when `HttpApiTest.aResendIsPendingWhileItsTokenCannotBeChecked` failed once.

**How it showed.** A committed amendment was sent again while the commit log became unreachable. It got 429 instead of 202 `pending`.

**Cause.** From reading the code: a token is checked again after the body has arrived. A failure of that check became `OVERLOADED`, and the coordinator reported any failure of its listener as an abort.

**Fix.** The check keeps its error, and a server error of the listener gives `pending`, as it does in the first check.

**Test.** `AmendmentOutcomeTest.resendIsPendingIfItsListenerCannotReachTheLog`, which failed before the fix.

**Cost.** None.
