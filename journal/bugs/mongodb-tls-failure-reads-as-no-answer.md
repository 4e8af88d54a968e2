# An untrusted MongoDB certificate is reported as no answer

`clients/mongodb-tls-failure-reads-as-no-answer`

**Found by** a model tester of the clients area.

**How it showed.** With `tls=true` and a certificate that the JVM does not trust, `config check` said only that the server "does not answer". The node's log had the cause.

**Cause.** The driver makes the handshake in its monitor thread, and the operation fails with a timeout of the server selection, which has no cause attached.

**Fix.** The message names TLS if the driver's description of a server holds an `SSLException`.

**Test.** MongoDB's `ConnectionTest.reportsAFailedTlsHandshake`, seen to fail without the fix. Its server replies without TLS; the untrusted certificate was not run again.

**Cost.** None.
