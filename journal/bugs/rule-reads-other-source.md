# A trigger disclosed a hidden field of another source

**Found by** a model tester of the known issues.

**How it showed.** A managed source's trigger compared an amount with a read-only source's hidden credit limit. Twenty previews gave the limit.

**Cause.** The owner's code was taken to read only its own source's fields, and the rules were not read at all if none of those was hidden.

**Fix.** For PostgreSQL, such code may read every field that an external database holds. It can reach no embedded store. Reading the code's source for table names was rejected, because a function in C or a foreign table hides what it reads.

**Cost.** More officers need `--trust`, and their amendments read the rules of each source that they write.

**Test.** `HiddenFieldProbeTest.refusesWriteWhoseTriggerCanReadAHiddenFieldOfAnotherDatabaseSource`, which failed before.
