# Transactions of several documents, and SQL writes

## Problem

An officer who had to hold 300 dossiers sent 300 amendments, and could end with some held and some not. The log could already commit several documents under one number, but nothing sent such a commit.

## Design

There is no new protocol. A transaction runs an amendment's steps for all its documents at one snapshot, prepares each shard, and sends one commit, which the log rejects if any of the documents has changed. So its id, its outcomes and its recovery are an amendment's, which the log's simulation covers.

A SQL statement is divided into its clauses and joined to two queries: one selects each document's id and new values, and the other is `RETURNING`, at the commit's snapshot. Expressions, parameters, policies and limits are therefore those of a query. A conflict repeats the first query too, so `total = total + 1` loses no update.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Writes in a transaction block | Refused | Buffering until `COMMIT` needs reads of a transaction's own writes. Committing at once would ignore a `ROLLBACK` |
| Several statements in one request | Each commits, and an error or a `ROLLBACK` says how many did | Refusing the second would leave the first committed too |
| The key of a statement | A setting that the next write consumes | A lasting one would turn a repeated statement into a silent no-op |
| One document | An amendment that expects the version it was computed from | The path for several would exclude live sources |
| Several documents at a live source | Refused | A prepared transaction, its ledger entry and its echo each name one document |
| Conflicts | Repeat the query, and compute and prepare only the documents that have changed, for 10 s | Leases of 10,000 documents would stall their other amendments. Repeating everything starved, see below |

The documents of a transaction share its hash, under which a managed source had recorded a checked move. That record's key now has the document too.

A managed database tries [all of its documents in order](bugs/transaction-tried-in-another-order.md), and then each by itself, as it does concurrent amendments. So two documents cannot exchange a unique value in one statement. PostgreSQL refuses that too, unless the constraint is `DEFERRABLE`. That case stays open, as `deferrable-unique-swap-is-refused`: intents, reservations and the check of a refused commit all take one document, and would need the transaction's whole list. Swapping the values of a foreign key works.

## Measurements

`UPDATE` of about 10,000 of 300,000 dossiers in all ports through psql, with 40,000 saved searches, on 32 cores at a load average of 40 to 80 from other work.

| Beside | Conflicts | Statement | Searches' worst second |
|---|---|---|---|
| nothing | | 1.0 to 2.2 s, five runs | |
| 1,500 searches and 150 amendments a second | repeat everything | 3.7 s, and 409 after 13 attempts | 684 ms |
| the same | repeat the changed documents | 2.5 to 5.4 s, all five committed | 326 to 1,196 ms |

Both targets are missed: 2 s, and no stalled search. A set of 10,000 nearly always has a document that changes several times a second, so only an attempt that is shorter than that interval passes. Keeping the earlier prepares is safe because the mediator reads the log between the two snapshots, and discards all of them at a fence. The slowest searches wait in the mediator, where its view applies the commit, and for the log and the sources. That stall was not profiled.

The first attempt reads each document with calls of its own. One fetch for each shard would make it about as fast as the query, which takes 16 ms when warm.
