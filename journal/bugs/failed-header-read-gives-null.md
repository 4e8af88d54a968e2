# `SELECT *` returned NULL header fields when a source failed

`core/failed-header-read-gives-null`

**Found by** a model tester of the core.

**How it showed.** In a run with 13,843 recorded requests, killed nodes and a reset connection every 0.3 s, one complete answer over the PostgreSQL protocol had NULL in a required header field of one document. It then repeated every time with a cursor: the first document has 3 MB of items, the source stops after the first row, and the other three documents have NULL in every header field and in `_version`, with no error or warning. HTTP answers were not affected.

**Cause.** A fetch omits the rows beyond its byte limit, including headers, and the mediator reads those when the client gets to them. `RowFormat` took every `SOURCE_UNREACHABLE` of a header value for a part that a partial answer already lacked, and so wrote NULL for the failure of that later call too. The next column repeated the call, which is why a single reset cost a single field.

The first guesses were wrong: a damaged view slice, the overlay of pending commits, and the two-pass writer of large rows. `RowCodec` cannot encode NULL in a required field, which left only the mediator. `FailedCallDifferentialTest` missed it because it reads rows as JSON, and its documents are below the byte limit.

**Fix.** A value is unknown only if the fetch named the failed source as missing for the header. Any other failure ends the statement, as it does for a collection. The mediator's other handlers of `SOURCE_UNREACHABLE` all mark the answer as partial or rethrow.

**Test.** `PartialAnswerTest.headerThatFailsAfterItsFetchIsAnErrorAndNotNull`.

**Cost.** None.
