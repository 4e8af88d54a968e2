# Import

**Problem.** An import must be all or nothing over 33 sources, name the line of a duplicate id, and use bounded memory. At 3 billion dossiers there can be no file at all: 200,000 dossiers are 1.09 GB of JSON.

**Atomicity.** Shards stage and fsync their parts under an import id, and one log entry names it. Staged data is discarded only when the import certainly did not commit. After a timeout of the commit it is kept, because the entry may still be in the log.

**Duplicate ids.** A store notices an id that it receives twice, but not one that goes to two ports, and it does not know lines. Options, of which only the last was built:

- A hash set of ids grows with the input, by about 100 bytes for each text id.
- A compressed bitmap is small only for dense integers, and has no lines.
- Sorting `(id, line)` on disk is bounded for every id type, puts duplicates side by side, and gives sorted batches for the check against stored ids. The same sorter joins CSV files into documents.

**The sorter.** It was a temporary RocksDB without a write-ahead log, and is now the `ExternalSorter` of queries and large commits. The checked ids go to a file with a sparse index, for the lookups at the commit. Sorting and reading 5 million entries of 80 random bytes, on 4 loaded cores in 3 alternating runs:

| Ids | RocksDB | `ExternalSorter` |
|---|---|---|
| Ascending in each thread | 10.9 to 12.5 s | 5.3 to 6.0 s |
| Scattered | 15.0 to 21.2 s | 8.2 to 8.7 s |

The price is that runs are not compressed, where RocksDB used LZ4, and that each sort has 16 MiB on the heap. The capture's `SortedRows` is not a further copy: it is a map that merges the states of a key, and is read while it grows.

Before it sends a batch of ids to every port, the importer asks for one id in the batch's range. Appending new ids, the usual case, then costs one empty answer from each port for each 65,536 ids.

**Measured.** 200,000 dossiers from a file into a new 37-process cluster: 27 s on 16 shared cores, with cold JVMs and other load on the machine. The same data generated in the nodes: 10 to 14 s. Each shard has one load, so the largest source decodes on one thread. Several loads would give segments with overlapping id ranges, and were not tried.

**Generated data.** Each node computes its own shard, and the log entry holds the generator's name and parameters. The import id is a hash of those and of the snapshot, so a second attempt finds the finished shards. This was first exercised by accident: I killed every node when 35 of 36 shards of 30 million dossiers were complete, and the repeated command built only the last, in 93 s. The same accident showed that 5 retries over 20 s do not outlast a node's restart. There are now 12, over 132 s.

**Files as people save them.** Of 130 mechanical variants of a CSV and a JSON Lines file, none was misread. One ordinary form was wrongly refused and is now accepted: `1.23450E+03`, which has all its digits, unlike a rounded `1.2E+11`.

**Importing an export.** The CSV of `docfed sql` came back changed: the apostrophe that protects `0101` stayed in the value, and an empty string became NULL. Always removing the apostrophe would change other files' text, and always reading `""` as text would change the NULLs of files that quote every cell. Detection cannot decide either: `csv`, `raw-csv` and any writer that quotes all but numbers have one layout, and a marker line would break other readers. So only the ambiguous cells are refused, with their line, and `--dialect` decides. The export now escapes `'=1` too, which it used to write like `=1`.
