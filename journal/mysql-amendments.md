# Amending MySQL and MariaDB

## The problem

The [amendment protocol](live-amendments.md) and its [ledger](live-divergence.md) assume five things that PostgreSQL has and these servers lack: a name that is chosen at the prepare, an advisory lock that outlasts it, a lock timeout below a second, counters of written rows by table, and a catalog that every role can read.

## Invariants

A1 to A5 and the protocol's states are unchanged. These give what it assumes of a writer:

- **X1** An XA transaction's id is the attempt's name and the source's. Its commit in the binary log is the echo.
- **X2** Every transaction inserts and deletes its document's row of the ledger. That lock outlasts the prepare, and the write makes the server log even a transaction that only checks rows.
- **X3** A prepare succeeds only after the stream has delivered the transaction's rows, and every mapped one is among those that it has locked. Otherwise the transaction is rolled back, which A4 allows because it was never released.
- **X4** A transaction counts as finished only if its own statement has succeeded, or `XA RECOVER` no longer lists it.
- **X5** A column stores the written value exactly, or the write is refused. Only a trigger or a default can give it another.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What triggers have written | the rows of the prepared transaction in the binary log. After the first effect within a document, the node locks documents whole | The session's counters do not tell an audit table from another document. Reading the triggers needs a privilege that may also drop them |
| Waiting for a lock | `NOWAIT`, repeated for 100 ms | `innodb_lock_wait_timeout` is at least a second in MySQL, and a waiting amendment can close a deadlock for which InnoDB rolls back the owner's transaction. Writes can still wait, for a parent's row or within a trigger |
| Who finishes a prepared transaction | its own session, which the server closes after 3 s of silence | MariaDB answers `XAER_NOTA` to every other session until then, as if the transaction had ended: hence X4. Disconnecting after each prepare would cost a login for each amendment |
| A `TIMESTAMP` | `FROM_UNIXTIME` in the owner's zone, if it converts back | A session in UTC would change what the owner's defaults and triggers compute. The price is that one of the two repeated hours of a year is refused |
| What a delete destroys | foreign keys from the catalog, and triggers from a dry run's counters. An account that cannot see all foreign keys moves nothing | InnoDB's cascades are in no counter that a session can read at once |
| Which fields a rule can read | one rule for each table, which reads all fields | An account without `TRIGGER` sees no triggers, and no error says so |

## Checks

`AmendmentTest` runs the writer with only the privileges that `config check` prints. `LiveMysqlTest` amends a live and a managed source together while it kills the capturing nodes and both servers. Those sync neither log, so a kill can lose acknowledged amendments, which the ledger then restores.
