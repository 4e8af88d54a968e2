# A password file was read only once

**Found by** a model tester that followed the manual as a new user.

**How it showed.** A live source's node that started while its `password_file` was unreadable never started capture, and named no reason. After a rotation of the password, sources were `disconnected` until their nodes were restarted.

**Cause.** The options were read once, when capture or the store started.

**Fix.** `EarlierDatabase` reads the options within capture's retry loop, whose error the status shows. The PostgreSQL and MySQL endpoints hold a supplier that reads the file for each connection, also in the pool, and keeps the last value while the file is unreadable.

**Test.** `ConnectionTest.newPooledConnectionsUseARotatedPassword` (PostgreSQL) and `PrerequisitesTest.newConnectionsUseARotatedPassword` (MySQL), both seen to fail without the fix. `LivePrerequisitesTest.statusNamesTheOptionThatTheStoreRefuses` covers the status.

**Open.** MongoDB's driver fixes the credentials of a client, so a managed or read-only MongoDB source needs a restart. A relative `password_file` is still resolved against the working directory.
