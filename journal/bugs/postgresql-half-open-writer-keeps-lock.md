# A lost writer connection kept its PostgreSQL source `recovering`

`core/postgresql-half-open-writer-keeps-lock`

**Found by** a model tester of the core.

**How it showed.** The packets of a node's established database connections were dropped under load, while new connections worked. The node stayed `recovering` with "another node manages it" until the run ended 3 minutes later. It repeats when a node is killed and its packets are dropped before it has acknowledged the server's last reply, as in a crash of its machine: the restarted node was still `recovering` after 90 s.

**Cause.** The writer's session holds the advisory lock that excludes other nodes, and relies on the server's TCP keepalives to end within 30 s. TCP sends no keepalive while data is unacknowledged. It retransmits instead, for about 15 minutes with Linux's defaults. The watchdog ends only a session in which the node itself waits, which is why two earlier versions of the script, which blocked a running statement, recovered in 4 s.

**Fix.** The session also sets `tcp_user_timeout` to 30 s. The script's node was then ready after 29 s.

**Test.** `ConnectionTest.serverEndsWriterSessionWhoseReplyStaysUnacknowledged` checks the value on the server's socket. It drops no packets, which would need root.

**Cost.** A node that is paused for 30 s while a reply fills its receive buffer loses the session, and opens its store again. A server on Windows does not support the setting, and keeps the old delay.
