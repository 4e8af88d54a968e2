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
| Conflicts | Repeat everything, for 10 s | Leases of 10,000 documents would stall their other amendments. The cost is that a large statement can lose against a document that changes many times a second |

The documents of a transaction share its hash, under which a managed source had recorded a checked move. That record's key now has the document too.

A managed database tries each document by itself, as it does concurrent amendments. So two documents cannot exchange a unique value in one statement.
