# A soak with owners' traffic

The question was whether heap, disk, segment counts, p99 and restart time level off.

## Method

Commit b0cfd10d ran `docfed demo --stores live` with 200,000 dossiers in 33 PostgreSQL databases, on 5 cores of a machine whose other cores and disk were overloaded. `history_retention` was its minimum, 11 minutes, so that the log's expiry ran. The rates are a tenth to a fifteenth of the main job's, because the cores were shared by 37 nodes, the databases and the driver.

```sh
benchmarks/soak.py --periods 18 -- --rate 100 --owner-rate 500 --connections 400 --huge-rate 0.02 --warm-up 10 --duration 215
```

Times are in ms, restarts in s, and sizes in MiB. No search missed in the measured periods, and no answer was wrong. An owner's commit was visible within 94 to 208 ms at p99.

| minute | p50 | p99 | amendments, p99 | heap: mediator, log, tariff, port-01 | disk: the same | segments: views, tariff | restart: treasury, log |
|--:|--:|--:|--:|---|---|---|---|
| 4 | 6.7 | 167 | 529 | 148, 30, 59, 26 | 126, 112, 203, 20 | 9, 4 |  |
| 8 | 6.6 | 65 | 227 | 149, 30, 69, 29 | 169, 186, 228, 22 | 9, 5 |  |
| 12 | 6.7 | 76 | 298 | 156, 30, 74, 28 | 210, 322, 246, 22 | 7, 4 | 5.6, 5.2 |
| 16 | 7.1 | 105 | 1050 | 156, 30, 74, 30 | 229, 378, 257, 24 | 11, 4 |  |
| 20 | 6.1 | 50 | 188 | 154, 30, 77, 29 | 246, 337, 236, 24 | 7, 3 |  |
| 24 | 5.9 | 44 | 148 | 154, 30, 78, 29 | 276, 406, 243, 23 | 9, 3 | 5.9, 5.7 |
| 28 | 8.8 | 128 | 460 | 154, 30, 78, 26 | 298, 464, 234, 23 | 11, 4 |  |
| 32 | 8.3 | 65 | 234 | 156, 30, 80, 28 | 312, 379, 244, 25 | 8, 4 |  |
| 36 | 5.3 | 44 | 155 | 158, 30, 80, 29 | 329, 423, 253, 25 | 9, 5 | 5.3, 5.2 |
| 40 | 5.3 | 52 | 212 | 155, 30, 82, 29 | 361, 348, 246, 27 | 8, 4 |  |
| 44 | 5.9 | 51 | 189 | 156, 30, 81, 26 | 368, 397, 262, 27 | 7, 4 |  |
| 48 | 4.7 | 48 | 186 | 156, 30, 83, 28 | 401, 445, 222, 28 | 9, 3 | 5.3, 4.6 |
| 52 | 4.2 | 59 | 220 | 156, 29, 82, 28 | 185, 341, 231, 27 | 8, 4 |  |
| 56 | 3.8 | 38 | 144 | 154, 30, 84, 28 | 205, 408, 239, 23 | 8, 4 |  |
| 60 | 5.4 | 62 | 432 | 157, 30, 86, 26 | 222, 367, 242, 23 | 6, 3 | 5.9, 5.5 |
| 64 | 4.7 | 45 | 171 | 155, 30, 85, 28 | 250, 421, 222, 25 | 11, 3 |  |
| 68 | 4.0 | 44 | 189 | 154, 30, 86, 28 | 259, 467, 226, 24 | 6, 2 |  |
| 72 | 6.3 | 70 | 269 | 157, 30, 88, 29 | 286, 398, 236, 26 | 10, 4 | 4.7, 4.0 |

## Findings

- The heaps of the mediator, the log and the port, the segment counts, p99 and the restart times are level from the first quarter of an hour. The tariff restarted in 5.0 s at the end.
- **The tariff's heap still grew, by 0.25 MiB a minute.** At the end it had 23,305 server-side statements of the JDBC driver, in 604 cached texts on 10 connections. An amendment sends its statements as one text, whose shape varies. The driver keeps at most 256 texts a connection, so that part is bounded, but it was not at its bound. Whether it is the whole growth was not shown.
- The mediator's disk is a sawtooth, which falls when the audit log's file is closed. Closed files stay, as the audit log must. The log's disk moves between 340 and 470 MiB. Amendments stay in it permanently, which an hour does not show.
- A first attempt at 150 searches/s on cold processes missed 90% for 35 s, with the 5 cores saturated. After 25 s at 30/s, the soak's rate missed nothing. The cause is taken to be the compilation in 37 JVMs, and was not profiled.
