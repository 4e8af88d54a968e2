# Making a required number nullable corrupted answers and documents

`operator/nullable-edit-wrong-values`

**Found by** a model tester of the operator's tools.

**How it showed.** `cluster up` accepted `INTEGER` to `INTEGER?`. Between the source's restart and the mediator's, `quantity=128, total=1118.00` read as `quantity=-1, total=1.28`, and amendments of other fields wrote those values back.

**Cause.** Fetched rows have a presence byte only for nullable fields, so the two processes disagreed about every row. `FederationChange` refused only the opposite edit.

**Fix.** Any change of nullability is refused by `cluster up`, by a source node before it opens its store, and by every process that reads the commit log. Stored rows do not depend on it, so backups and directories from before such an edit still open. Values that were overwritten are still in the document's history. See [the record of definitions](../cluster-definition.md).

**Test.** `DefinitionTest.refusesEveryProcessWithAForbiddenEdit`, `ClusterEditTest`.

**Cost.** The edit, which the manual never listed, is no longer possible.
