# A source that never started could not be corrected or removed

`operator/failed-source-cannot-be-withdrawn`

**Found by** a model tester of the operator's tools.

**How it showed.** A PostgreSQL source was added without `read_only: true`, and its node exited for lack of privileges. The corrected file was refused ("became read-only"), and so was the original ("was removed").

**Cause.** `cluster up` and every source node saved the whole file before anything had accepted it, and then treated it as the stored data.

**Fix.** A node keeps only its own source's definition, and only once that is in effect. `cluster up` compares an edit with those copies, and tests added or changed databases before it writes a file. A copy that an earlier release left counts only as far as the commit log confirms it. See [the record of definitions](../cluster-definition.md).

**Test.** `ClusterEditTest.withdrawsAFailedSourceAndKeepsARangeOfTheClusterFile`.
