# A withdrawn edit keeps its checksum

`databases/withdrawn-edit-keeps-checksum`

**Found by** a model developer in the code, and reproduced by a model tester of the managed databases.

**How it showed.** A source with two shards appends a collection, and a lock delays the second shard's scan. Go back to the earlier file, dump the first shard's database, change the released table's rows, and append the collection again. The restored dump was accepted, and queries returned its rows. Without the withdrawn edit, it is refused.

**Cause.** The id of the checksum's commit depended only on the fields, so the second edit found it recorded and did not scan.

**Fix.** `EditAttempts` records the definition for which the shards are scanning, under the revision of the source's entry. A node that starts with the definition in effect, or has another edit accepted, withdraws that attempt: one metadata update marks it and increments the revision. The commit's id ends with the revision, so the next attempt scans again, and a replay ignores the checksum of a withdrawn one.

**Test.** `WithdrawnEditTest.forgetsTheChecksumsOfAWithdrawnEdit`, seen to fail without the fix.

**Cost.** One metadata entry for each edit of a managed database's fields or mapping, and one for each withdrawal. Commits with the earlier ids are verified as before.
