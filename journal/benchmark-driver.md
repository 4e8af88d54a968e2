# The load driver and its checks

Times are thread CPU on a shared, loaded 32-core EPYC guest, four passes each.

## Checking every response

The driver shares cores with a system whose goal is 1.5 ms of CPU a search, and must read 81 KB for
each. On 1,000 answers of the mix at 3 million dossiers:

| reader | us an answer |
|---|--:|
| Jackson tree, no checks | 370 to 505 |
| Jackson tokens and decimals, no checks | 280 to 330 |
| own scanner with all checks (chosen) | 105 to 140 |
| the same, comparing names and skipping strings 8 bytes at a time | 108 to 162 |

I expected the last to halve the cost. It gained nothing measurable, and the profile was flat across
integers, punctuation and strings, so it was removed; the commit "Add docfed bench" has it.

A 500,000-item dossier is about 80 MB and takes over 100 ms at that speed, so it is checked on its own
thread from a stream. On an event loop it would add that time to other searches' latency.

## Amendments that keep the sums true

An amendment that adds to a sum needs `expected_version` or one request at a time for each dossier.
Either closes the loop on the hottest dossier, which is the case to measure. Instead all amendments to
a dossier overwrite the same line item, together with the sums that belong to that value. Every serial
order is consistent, and any mixture of two amendments breaks a sum.

Ranks count from the newest generated dossier. Counting from the newest created one would move the hot
spot every ten amendments, and no dossier would be hot.

## The reference at any snapshot

The reference tests ids against the generator, newest first, within the date window's id range, and
stops when the page is certain. Mean CPU for one search (10 searches a class at 30 million, 3 at 3
billion, before the generator sampled the port first):

| class | 30 million | 3 billion |
|---|--:|--:|
| `carrier_failed_unpaid` | 435 ms | 31 s |
| `duty_gap` | 67 ms | 19 s |
| `count_by_port` | 37 ms | 3 s |
| `rare_inspection` | 759 ms | 1 s |
| the others | up to 76 ms | up to 1.2 s |

That is too much to do during a run, so answers are kept by reservoir sampling and compared
afterwards on all cores, within a time budget. An index would be faster, but the scan's value is that
it has nothing in common with the engine. PostgreSQL, postgres_fdw and Trino agree with it on all ten
classes at 200,000 dossiers.

For a cluster that an earlier run amended, I considered reading disputed dossiers back from the
cluster. That trusts the system under test, cannot notice a dossier omitted because of an old
amendment, and needs the snapshot to outlive the run. A journal file written before each send has none
of these faults; amendments without a recorded outcome are sent again, which is idempotent.

## A wrong CPU figure

The first postgres_fdw run reported 2.4 ms a query with 24 clients and 27 ms with 8, on saturated cores
both times. Reading some 800 backends' CPU times means scanning the process table, and the reading at
the end of the warm-up competed with them for the cores, so it probably ended near the end of the 3 s
run. Peers now warm up in a separate run and are read when idle; docfed's nodes are read by pid.

## The resulting method

### Traffic

Arrivals are Poisson and do not wait for responses. Latency runs from a request's scheduled time to
the last byte of its response, decompressed: the driver asks for `zstd` unless all mediators are on loopback, and `--compression` overrides that. Searches use 4,000 connections in turn, spread over all mediators.
Amendments use 400, so raise `--connections` if their rate times their latency approaches that.
Each is `SELECT * ... LIMIT 50` with `max_collection_size` 500, by descending id unless stated.

| class | share | filter |
|---|--:|---|
| `carrier_failed_unpaid` | 30% | carrier, a failed inspection, an unpaid DUTY payment over T; half have a date window |
| `lookup` | 15% | one dossier by `mrn` or by id |
| `trader_history` | 15% | a trader as any party, a date window; by `lodged_at` |
| `commodity_unpaid` | 10% | an item with a 4- or 6-digit code prefix and an origin, an unpaid payment, a date window |
| `rare_inspection` | 10% | FAILED and RADIOLOGICAL, a transport mode, `declared_value` over T |
| `never_inspected` | 5% | carrier, `declared_value` over T, no inspection |
| `either_risk` | 5% | port, date window, and a failed inspection or a disputed payment over T |
| `top_value` | 4% | a failed inspection, a date window; by `declared_value` |
| `duty_gap` | 3% | trader, date window, item duty minus paid DUTY over T |
| `count_by_port` | 3% | `count(*)` by port for a carrier with a failed inspection in a date window |

Carriers, ports, traders, codes and origins are Zipf(1.0). T is log-uniform in 1,000..100,000. A
window's length is log-uniform in 7 days..3 years, and half of the windows end at the newest date.

Beside the searches run one fetch a second of a whole 500,000-item dossier, and one amendment for
every ten searches, on dossiers drawn Zipf(1.0) from the newest:

| amendment | share | sources |
|---|--:|---|
| create a dossier | 10% | port, tariff, treasury, sometimes lab |
| move to another port and revalue an item | 1% | two ports, tariff |
| revalue an item | 25% | port, tariff |
| change the status and the DUTY payment's status | 19% | port, treasury |
| change an item's value and duty | 30% | port, tariff, treasury |
| the same, with an inspection | 15% | all four |

### Checks

- **Every response:** field names and types, key order, item counts, row order, duplicates, the
  search's own filter, both cross-source sums, and a snapshot that includes every amendment
  acknowledged before the request was sent.
- **A uniform sample of each class (`--samples N`, default 100):** compared field by field, after the run, with an
  evaluation at the response's snapshot that reads only the generator and the driver's own amendments.
  It scans ids, so on billions of dossiers `--verify-time` leaves few samples.
- **Probes (`--probes N` for each class):** further searches, spread over the measured period and not counted in its
  percentiles. Each takes its parameters from one generated dossier, the witness, with the highest threshold that
  the witness passes. The page must hold the witness, and every other generated match within 20,000 ids of it or of the
  page's last row, unless the page is full before that row. A count must be at least those matches.
  An absent dossier is read from the sources at the answer's snapshot, and is excused only if an amendment took it out
  of the page. A probe counts as checked once its witness is in the page.
- **A second sample (`--cross-checks N` for each class):** answers of the run's last 5 minutes are asked again
  afterwards, at their snapshot and with `"use_views": false`, and compared field by field. A query that fails or
  exceeds `--verify-time` is reported as skipped.

The last three find missing rows. Probes and cross-checks scan no more ids on a larger data set, and need no record of the amendments.

The driver appends each amendment to `DIR/bench-journal.jsonl` before it sends it, so any number of
runs can follow one another on one cluster. Amendments from another client
make the `--samples` differ. After a run, the driver sends each amendment of unknown outcome again, for up to 30 s.
If one stays unknown, it warns and skips the sample, and the headline says `compared 0`.

A refused, partial, late, disconnected or wrong answer is a miss, and counts in the percentiles as
taking the whole timeout. Any wrong answer marks the report `INVALID` and makes the exit code 1.

### Reports

Each run reports its warm-up (`cold`) and its measured period (`warm`): for each class the count,
misses, p50, p99, p99.9, rows, response size, subqueries and bytes from sources; the p99 of each
second; and CPU time for each answered search. Node CPU covers every local node and all its work,
amendments and fetches included, but not a process that exits during the period. The driver's CPU is reported apart. A high `send delay` means that
searches waited in the driver, for CPU or for a free connection. The last line is the headline.

A rate meets `--max-p99` if no answer is wrong, the searches' p99 is within that bound, each class's p99 is
within `--max-class-p99` (200 ms), and at most 1% of the amendments and of the scheduled fetches miss.

| to measure | pass |
|---|---|
| the highest rate at a p99 bound | `--max-p99 50 --rate-step 1.15`; it starts at the last `--rate`, so earlier rates can warm the JVMs. The default step of 2 finds an unknown rate sooner, but overloads the cluster on the way |
| latency against throughput | `--rate 500,1500,4000 --json a.json`, then `docfed bench plot --output a.svg a.json` |
| cold caches | `run-cluster.sh --cold`, and read the `cold` table. It drops the nodes' files from the page cache |
| the cost of TLS, a row policy and auditing | `run-cluster.sh --security on` against `--security off`. The default has only the audit log |
| uniform parameters | `--uniform` |
| a 10 ms round trip to every source | `run-cluster.sh --source-delay 10` |
| one slow source | `run-cluster.sh --source-delay lab=100` |
| an amendment burst | `--amendment-rate 2000`; `amendment_hottest` is the busiest dossier |
| isolation from large reads | `--huge-readers 4 --slow-readers 4`; the `_start` series are times to the first byte |
| overload and recovery | `--burst-factor 10 --burst-start 10 --burst-duration 20`; 429 responses are counted and timed apart |
| several conditions on the same processes | `run-cluster.sh -- --rate 1500 -- --uniform --warm-up 10` |
| another version under this driver | `run-cluster.sh --checkout DIR` |
| many users | `--token-file` with one token a line |

### Shapes outside the mix

`docfed bench --mix other` sends these ten searches in equal shares, as open-loop load with the same amendments, checks
and report. They were chosen from the schema and the sources' capabilities, without knowledge of the materialized views.

| shape | filter | order |
|---|---|---|
| `detained_at_port` | port, HELD or SEIZED, a date window | newest lodged |
| `valuable_from_origin` | origin, transport mode, `declared_value` over T, a date window | highest value |
| `oldest_debts` | an unpaid payment of one tax over T, due in a window | oldest lodged |
| `lab_inconclusive` | an inconclusive inspection by one lab, made in a window | id |
| `importer_chapter` | a trader as importer, an item of a 2-digit chapter | newest lodged |
| `costly_commodity` | an item with a 4- or 6-digit prefix and a value over T, a date window | highest value |
| `carriers_disputed` | one of two carriers, a disputed payment | newest lodged |
| `released_after_failure` | RELEASED, origin, a failed inspection of one test type | id |
| `broker_unpaid` | a trader as broker, an unpaid payment of one tax, a date window | highest value |
| `container_history` | a container number | oldest lodged |

`docfed bench shapes benchmarks/query-shapes.yaml` times 41 other queries on an idle cluster: other
predicates, disjunctions, negations, orders, empty answers, old years and counts. Each runs as one
statement, and as hand-made plans in which the client sends single-source statements and joins their
ids. Both are charged only the mediator's `elapsed_ms`, and must return the same rows.

## Owners' traffic

An owner does not learn the commit number of its transaction, so the reference cannot know its values at a snapshot. The owners therefore change only values that no standard search filters on and no amendment writes: the duty of the other line items, due dates, and a number at the end of names and findings. The samples are compared without those, and every answer is checked for their sums. Changing statuses or amounts would move documents in and out of the views, which is more realistic, but no answer could then be checked for missing rows.

The driver first rejected a negative duty as a wrong answer, which these transactions can leave. Its own unit test found that.
