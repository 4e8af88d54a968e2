# A resend of a committed amendment got 503 `aborted`

`history/resend-aborted-without-log`

**Found by** a model tester of request histories.

**How it showed.** A user other than `admin` resent a committed amendment to a mediator that had not reached the commit log for 3 s. The answer was 503 with `"status": "aborted"`, which denies that any attempt has committed.

**Cause.** Authentication reads the accounts from the log. `Exchange.sendError` added `aborted` to every error of an amendment, whatever had raised it.

**Fix.** A 5xx error of an amendment is sent only if it comes from the coordinator's outcome. Every other one becomes 202 `pending`.

**Test.** `HttpApiTest.aResendIsPendingWhileItsTokenCannotBeChecked`.

**Cost.** None.
