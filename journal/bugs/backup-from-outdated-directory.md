# A backup through an outdated directory could not be restored

`leads/backup-from-outdated-directory`

**Found by** a model tester who followed up earlier leads.

**How it showed.** After a collection or a field was appended, `docfed backup` succeeded with the earlier federation file and stored that file. `restore --all` then failed with "unexpected row of fragment 1".

**Cause.** The command never compared its file with the commit log.

**Fix.** It compares them before and after the export. It also decodes every exported chunk with its own file, which covers an edit that the nodes have but the log does not have yet.

**Test.** `ClusterEditTest.refusesAnOutdatedClientAndRestoresABackupFromBeforeTheEdit`.

**Cost.** The command decodes what it copies. Not measured.
