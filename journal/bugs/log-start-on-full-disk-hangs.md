# A commit-log node that started on a full disk hung

`storage/log-start-on-full-disk-hangs`

**Found by** a model tester of the storage area.

**How it showed.** A node exited on a full disk and was started again before space was freed. The process neither listened nor exited, also after space was freed.

**Cause.** After a failed `init`, JRaft's `join` waits for a disk thread that never started.

**Fix.** A node that did not start closes its Raft log itself and does not join. Any other join ends after 15 seconds.

**Test.** `LogIntegrityTest.startFailsIfTheRaftLogCannotBeOpenedForWriting`.

**Cost.** None.
