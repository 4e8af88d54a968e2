# Connections without a token took most of the memory budget

`access/anonymous-body-memory-budget`. Found by a model tester of the access area.

**How it showed.** 80 connections sent `GET /health` with all but the last byte of a 1 MB body. They held 449 of 512 MiB, and every export failed with 429 or `53000`.

**Cause.** Bodies were buffered for endpoints that need no token, and each byte reserved 8 bytes at once. Any analyst could do the same with `POST /v1/query`.

**Fix.** Endpoints without a token answer at once and discard the body. An incomplete body reserves twice its size, and the rest once it is complete. One user's incomplete bodies total at most 32 MiB, and each must arrive within 5 minutes.

**Test.** `AnonymousClientTest.discardsTheBodyOfARequestThatNeedsNoToken` and `limitsTheIncompleteBodiesOfOneUser`.
