# A retried request skipped a page of a single-use cursor

`mongo-http/http-retry-skips-single-use-cursor`

**Found by** a model tester of the clients and connectors area.

**How it showed.** A service kept a scan's position on the server, and advanced it with each request. The endpoint had `stable_cursor: true` and no `total`. One response was lost after the service had advanced, to a gateway's 504 or to `timeout_ms`. The complete answer then had 40 of 50 items, as in the previous release. It has all 50 after the fix.

**Cause.** `ServiceClient` sent the same cursor again, and got the next page. The JDK's `HttpClient` does that too, unasked, if a connection closes before the response.

**Fix.** With `stable_cursor`, `PageReader` counts the transmissions of each later page's request, except those that got 429. After more than one, it reads the page again. The same records prove that the cursor can be repeated. Other records, an empty page or an error status start the scan again, up to three times.

`TransmissionCounter` is an empty request body, because `HttpClient` asks for the body's length at each transmission. The JDK does not document that, so the test covers it.

**Options that were not built.**

- A restart after every retry would fail long scans with `?after=ID` on a service that has occasional errors.
- `jdk.httpclient.redirects.retrylimit=1` disables the JDK's retry, but for the whole process, and only if it is set before the first request.
- A `CookieHandler` is not called again for the JDK's retry.

A proxy that repeats a request is invisible to any client. Only `total` reveals the page that it loses.

**Test.** `CursorRetryTest`, in which seven of ten cases failed without the fix. The other three check that a safe retry does not restart the scan.

**Cost.** With `stable_cursor`, a retried page takes one more request, and later pages' requests have `Content-Length: 0`. A scan of single-use cursors fails if each of its four attempts needs a retry, even if the service had not processed those requests.

## A regression: `mongo-http/cursor-scan-fails-on-closed-connections`

**Found by** a model tester of this fix.

**How it showed.** A healthy HTTP/1.0 service with single-use cursors closed each connection after its response. Five of ten scans of 100 pages got 502.

**Cause.** `HttpClient` wrote the next request into the pooled connection as it closed, and sent it again. Each such retry started the scan again.

**Fix.** After a restart, each cursor's request gets a new connection. Accepting a page whose second read is refused would have helped only services that refuse used cursors, and one that advances may refuse at the end of its list too.

**Test.** `CursorRetryTest.readsAServiceThatClosesEachConnectionAfterOneResponse`, which failed for the three kinds of single-use cursor.

**Cost.** One connection, with its TLS handshake, for each page of a restarted scan.
