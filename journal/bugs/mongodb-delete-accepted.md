# Another client's delete removed a committed document from managed MongoDB

**How it showed.** docfed committed order 3, and another client deleted it. No answer was wrong, but the document was gone, and the shard stayed `recovering` until someone restored the database.

**Cause.** The guard is a validator, which MongoDB does not apply to deletes.

**Options.**

| Option | Verdict |
|---|---|
| Refuse managed mode unless privileges prevent deletes | It refuses every server without authentication, needs the privilege to read all users, and misses a later grant. |
| Replay the document from the commit log | The log has neither adopted rows nor unmapped properties. |
| Insert the change stream's pre-image | Chosen. It is the exact document, also after a delete while the node was down. |

**Fix.** The guard enables pre-images, and a release disables them again. A read that could have seen a delete still fails, and the node opens its store again. If rows are missing then, `DeleteReversal` reads the change stream from the checkpoint twice: first to verify that other clients have only deleted, then to insert. Its invariants:

- It writes nothing if another client also made another kind of write, which may be an operator's repair.
- No commit is applied to a missing row before the change stream is verified. Otherwise a committed delete would be undone, or an update would insert the row without its unmapped properties. An import verifies the stream before it begins, because it counts the rows.
- The checkpoint moves in the transaction of the last inserts, and stored documents are skipped, so a crash only repeats the work.

**Test.** `ForeignWriteTest.restoresDeletedDocumentsWithTheirUnmappedProperties` and `appliesACommitToADeletedRowOnlyAfterRestoringIt`, which failed without the fix.

**Cost.** The server writes a pre-image for each update and delete. Not measured.

**What remains.** A dropped collection has no pre-images, and servers before 6.0 have none at all. Both are detected, as before.

**Why the rest cannot be prevented.** MongoDB has no trigger, and a validator sees neither deletes, nor drops, nor a write that asks to bypass it. Only privileges refuse those, and the first option above says why docfed cannot rely on them. So the question is what can be undone:

| Write | Why it is not undone |
|---|---|
| A drop, or a delete before 6.0 | The server keeps no copy. The commit log lacks adopted rows and unmapped properties, and a full copy in side collections would be dropped with the database |
| A write that bypasses validation | It has a pre-image, but so has each write of `mongorestore` or of an operator's repair, which the manual prescribes. Undoing those would destroy the repair |
| A delete during an import | A pre-image exists, so this may be possible. It was not attempted: the import's row count and its resumption depend on the rows that are present |

In each case the node fails every read that could have seen the write, and names the operation or the missing count. `ForeignWriteTest` covers the detection. A restore of the source brings the committed rows back.
