# An increment omits a live source's attempt

**Found by** a model tester of backups.

**How it showed.** After a restore beside an older dump of a live database, a complete answer had half of an amendment, and `source reconcile` found nothing.

**Cause.** An attempt is stored under its batch's first commit. The export looked for it only under the sources of that commit.

**Fix.** It looks under every live source. Existing increments cannot be repaired, because nothing in them has the attempt's id, so `--continuous` takes a new full backup after the upgrade.

**Test.** `ArchiveReplayTest.keepsAnAttemptWhoseFirstCommitChangesAnotherSource`. It failed without the fix.
