# The full restore failed at its last step after a schema edit

`operator/restore-all-after-schema-edit`

**Found by** a model tester of the operator's tools.

**How it showed.** After a field was appended, `restore --all` of an earlier backup succeeded, but `cluster up --config BACKUP/federation.yaml` exited with "field note of orders was removed".

**Cause.** The command compared the backup's file with the newer one, under which the restore had also created the stores.

**Fix.** `restore --all` creates embedded stores under the backup's schema and views, and deletes the nodes' copies of later definitions. Both the backup's file and the newer one then start the cluster.

**Test.** `ClusterEditTest.refusesAnOutdatedClientAndRestoresABackupFromBeforeTheEdit`.
