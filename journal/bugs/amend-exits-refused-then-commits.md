# `docfed amend` exited with 1, and its amendment committed afterwards

`clients/amend-exits-refused-then-commits`

**Found by** a model tester of the clients.

**How it showed.** A load balancer answered 504 while the first attempt waited in a paused mediator's socket. The second attempt got 503 `aborted` from another mediator, and the command exited with 1 and no id. The first attempt then committed.

**Cause.** The command accepted a refusal once the status was `aborted`. A status query cannot cancel a request that no mediator has read yet.

**Fix.** After an attempt without a mediator's answer, only 200 is final. The command retries, and exits with 3, the id and the last refusal. It prints a generated id before its first retry.

**Test.** `ClientCommandsTest.amendAcceptsNoRefusalAfterAnAttemptWithoutAnOutcome`.

**Cost.** After a lost response, an amendment that is then refused exits with 3 instead of 1.
