# A create through a mediator with the old file blocked an added source

**Symptom.** A partition with the orders 10 to 12 was being added. A mediator that had not restarted created order 10 in another partition, and every query of the new source got 503 until that order was dropped. In one run, the first answer after the drop was complete and empty, and the next had the three rows.

**Cause.** The source was half added for as long as the restarts took. Mediators with the new file needed it, while its rows became visible only at a commit that its own node made later. The empty answer was not analyzed: it fits a snapshot from before that commit, read just after it.

**Fix.** A source is added by one commit of the [cluster definition](../cluster-definition.md). The log refuses that commit if a document was created after the node's last check of its ids, and a create that was prepared before it runs again under the new version. A refused source was never part of the cluster. No mediator knows the source at a snapshot before that commit, unless a client asks for that snapshot.

**Tests.** In `FederationEditTest`: `refusesASourceWhileADocumentHasOneOfItsIds`, `rejectsCreateThatWasPreparedBeforeTheAddition` and `neverCommitsADocumentBesideAnAddedOneWithItsId`. They use the new command, so none ran against the earlier code.
