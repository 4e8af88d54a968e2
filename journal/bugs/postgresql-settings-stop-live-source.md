# Settings, columns and grants of PostgreSQL stopped a live source or its owner

**Found by** model testers of live sources and of a newcomer's steps.

| How it showed | Cause | Fix |
|---|---|---|
| With a `transaction_timeout`, capture restarted forever at one large transaction | A WAL sender decodes within a transaction | Each session of a live source clears the setting |
| On PostgreSQL 18, the owner's updates failed after it added a virtual column under `REPLICA IDENTITY FULL` | PostgreSQL refuses them while the table is published, and cannot publish that column | Capture looks for that every 2 s, drops its publication, and names the column |
| `config check` passed, and inserts got "permission denied for sequence" | Only the table's privileges were tested | It demands the sequences of defaults, and warns of tables that a trigger's source writes |

The owner's updates still fail for up to 2 s, while no node runs, or if the owner created the publication. Only an event trigger, which needs a superuser, could refuse the DDL.

**Tests.** `LiveCatalogTest`, whose cases failed before. Two of them are skipped before PostgreSQL 17 and 18.
