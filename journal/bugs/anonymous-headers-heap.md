# Connections without a token made a mediator exit

`access/anonymous-headers-heap`. Found by a model tester of the access area.

**How it showed.** About 2,900 connections each sent 32,000 bytes of short header lines and paused. A mediator with 1 GiB of heap exited on `OutOfMemoryError`.

**Cause.** Only the headers' bytes were limited, and each line takes several objects. An incomplete head counted as an idle connection. A PostgreSQL startup message had the same defect with its parameters.

**Fix.** A request has at most 100 headers or trailers, and a startup message 100 parameters. A head must arrive within a minute. That alone would let 20,000 connections hold 32 KiB each, so each protocol keeps at most 512 incomplete heads or large incomplete logins, and closes the oldest. A connection also closes after a large head without a valid token, because the decoder keeps its line buffer.

**Test.** `AnonymousClientTest.limitsTheCountOfHeadersAndStartupParameters` and `closesTheOldestIncompleteRequestsBeyondTheLimit`.

**Cost and limits.** Not changed: a logged-in PostgreSQL connection can hold an incomplete message of 1 MiB without a reservation.
