# An HTTP/1.0 client saw a failed response end normally

`sql/http10-failure-looks-complete`

**Found by** a model tester of SQL.

**How it showed.** A large response to an HTTP/1.0 request failed after its first chunk. The client got status 200 and an orderly close, so `curl --http1.0` exited with 0 and left a file that ended within a document.

**Cause.** HTTP/1.0 delimits a streamed body by the end of the connection, and the failure path closed it normally.

**Fix.** `SO_LINGER` is 0 from the head of such a response until its last byte is written. Every earlier end, including a write timeout or the death of the process, is therefore a reset. With TLS, no `close_notify` precedes it.

**Test.** `HttpTransportTest.aFailureResetsAConnectionWhoseEndDelimitsTheBody`, without TLS.

**Cost.** None.
