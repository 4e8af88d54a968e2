# A killed `cluster up --import` could not be repeated

`operator/killed-up-import-cannot-be-repeated`

**Found by** a model developer who followed a lead of earlier model testers and developers.

**How it showed.** The command got SIGKILL while it imported 1,000,000 documents. The cluster was empty, but the repeated command was refused because the directory "already holds a cluster".

**Cause.** Only the command's own shutdown hook undid a first start. The directory counted as a finished cluster as soon as its configuration was written.

**Fix.** The file `unfinished-start` (`StartMarker`) is written before any other, and deleted when `cluster up` succeeds. It gets the import's id and a description of the input before anything is staged. A repeated command has the commit log abandon that import. If it had not committed, the command imports again. If it had, the command continues after the import, and refuses other input. It deletes nothing. A file lock refuses a second command while the first one runs.

Starting a node had the same gap, found by reading the code: a kill before the pid was written left a process that no command found, and a kill just after that left no configuration hash. The hash and an empty pid file now come first, and an empty pid file makes commands search the processes.

Rejected without building them: deleting the marked directory, whose nodes keep running and may have acknowledged writes; and simply importing again, which fails with duplicate ids after a kill during the wait for the views.

**Test.** `FirstStartTest.killedImportCanBeRepeated` failed without the search for the process, and `importThatCommittedBeforeAKillIsNotRepeated` without the question to the log. Kills before and after the commit were also run with an embedded source, with a PostgreSQL source that has a unique column, and with `--generate`.

**Cost.** A repeated `--generate` starts anew. Input is compared by path, size and modification time, so a pipe whose import has committed is refused.
