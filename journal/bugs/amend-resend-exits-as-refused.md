# `docfed amend` exited with 1 for a committed amendment

`files/amend-resend-exits-as-refused`

**Found by** a model tester of files and commands.

**How it showed.** The first run lost its response, exited with 3 and said to repeat the command with the printed id. The second run found the mediator down and exited with 1, "refused", although the amendment had committed.

**Cause.** A run's first attempt was taken for the id's first attempt, so a refused connection, 401, 403 or 429 counted as final.

**Fix.** Those shortcuts apply only if the run generated the id. Otherwise the command asks for the id's status, retries, and exits with 3 if the outcome stays unknown.

**Test.** `ClientCommandsTest.amendWithAGivenId...`.

**Cost.** With a given id, an invalid token or a mediator that is down gives exit code 3 instead of 1.
