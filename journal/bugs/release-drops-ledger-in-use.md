# `source release` dropped the ledger of a running source

**Found by** a model tester who followed the manual as a newcomer.

**How it showed.** The command dropped a running MySQL source's ledger, with the records that a recovery needs, and the source diverged. PostgreSQL had the same gap while a source was diverged, because its slot has no reader then.

**Cause.** Only a slot's reader and prepared transactions showed that a database was in use.

**Fix.** Every node of a source with amendments takes a session's lock in the database each second, in every state. The command refuses if it sees that lock within 1.5 s. Asking the commit log was rejected: the command takes only a federation file, and the ledger may be another cluster's too.

**Test.** `LiveRestoreTest` runs the command against a diverged source of each product.

Without the fixes, `LiveRestoreTest` fails at a torn answer before it reaches these assertions. The tester's script showed this bug by itself.
