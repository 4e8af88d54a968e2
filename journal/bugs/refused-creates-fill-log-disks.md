# Resends of one refused large create filled the commit log's disks

`core/refused-creates-fill-log-disks`. Found by a model tester of the core.

**How it showed.** One source was down, and a client resent a create of 25 MB after each 503. Each attempt took 40 MiB on every log node, and at the tenth they exited on a full disk.

**Cause.** `BatchWriter` uploaded all chunks before the prepare found the source unreachable, and the log keeps them until its horizon passes their snapshot.

**Fix.** Before the first chunk, an empty prepare checks each source that the document enters or leaves. The chunks of an attempt that fails later, by a constraint or a conflict, still stay until the horizon passes, so the log's leader also refuses chunks with 413 below 128 MiB of free space. With 400 MiB free, 6 of 20 different creates of 25 MB then committed, and no node exited, but only 26 MiB were left. That limit has no test in the suite.

**Test.** `AmendmentOutcomeTest.largeAmendmentUploadsNothingWhileOneOfItsSourcesIsUnreachable`.

**Cost.** One more round trip for a large amendment, and one more pass over a large create's items.
