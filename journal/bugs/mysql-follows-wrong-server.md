# A MySQL mirror followed a server that lacked the primary's writes

**Found by** a model tester of MySQL, and a model that listed the known issues.

**How it showed.** In the first three cases, `current` answers were wrong.

| Case | Cause | Fix |
|---|---|---|
| A deposed primary stayed writable | Only the first writable host was asked | The [probe of PostgreSQL](deposed-primary-stays-fresh.md), which both stores now share. The stream's named lock identifies its server |
| A replica's threads were stopped | Only running threads counted | A configured replication source counts. Without MariaDB's `SLAVE MONITOR`, the probe still finds two primaries |
| A server replicated for a while without `log_slave_updates` | Those rows are not in its log, and the stream continued | The replicated GTID position is part of the stream's fingerprint, and each barrier checks it. Demanding the option would have refused MariaDB's default |
| The first host was silent, and capture stopped for 4 s of every 6 | Each check opened a connection on the capture thread | The probe runs beside it, and new connections try a silent host last |

**What remains.** Without that grant, and with the real primary down or not listed, a stopped MariaDB replica is followed. `config check` warns of it. No variable tells it from a promoted server: `Slave_heartbeat_period` keeps its value after `RESET SLAVE ALL`. A first attempt demanded the grant once the server had replicated, which stopped correctly configured sources at their first failover.

The first version made a source stale while a replica was at `max_connections`, as a model tester showed. The probe now keeps a spare session there.

**Cost.** Four connections a second to each host, and one more query for each barrier. A promoted server needs `RESET REPLICA ALL`. A source whose server has replicated without logging resynchronizes once at the upgrade.

**Tests.** `ServerRoleTest` and `ContinuityTest` of the MySQL store. `ServerRoleTest` failed without the fixes, except for the case of the spare session, which was not run without it.
