# A connection reset replaced an early refusal

**Id:** `clients/refusal-lost-in-reset`

**Found by** a model tester of the clients area.

**How it showed.** A client that sends its whole request before it reads got "Connection reset by peer" instead of 400, 401 or 413. A body of 20 MiB sufficed with `Connection: close`, or if it was chunked and the token was wrong. With keep-alive it took more than 256 MiB. Over the PostgreSQL protocol, libpq reported a statement of 2 MiB as "server closed the connection unexpectedly".

**Cause.** Both protocols closed the socket as soon as it had taken the last response. Further input then made the kernel reset the connection, which failed the client's write.

**Fix.** `LingeringClose` ends a connection after its last response in both protocols. It shuts down the output, removes the protocol's handlers, and discards the input until the client closes, or for 5 minutes. An oversized PostgreSQL message is skipped and fails only its statement, with `54000`.

**Test.** `HttpTransportTest.refusalReachesAClientThatSendsItsWholeBodyFirst` and `fatalErrorReachesAPostgresClientThatIsStillSending`, `AccessControlTest.servesBothProtocolsOnlyOverTlsOnceItHasACertificate` and `PostgresSessionTest.oversizedMessageFailsOnlyItsStatement`. All were seen to fail without the fix.

**Cost.** A client that does not close keeps its socket for up to 5 more minutes.
