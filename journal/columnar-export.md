# Parquet and Arrow exports

## Problem

Analysts load results into pandas and DuckDB. CSV loses the types, and holds a collection as JSON text. A columnar file has three difficulties that CSV lacks:

- Its schema precedes the rows, but a computed decimal has a scale for each value: `total / 7` has 20 digits after the point in one row and 16 in the next.
- An Arrow stream that stops between two messages is a valid stream.
- It has no place for `_missing` and `_truncated`. Readers ignore metadata.

## When the rows are encoded

| Option | Verdict |
|---|---|
| Encode while the query runs | Not built. A computed decimal needs a guessed scale, which rounds or refuses, or becomes text or a double. A late failure is a broken connection without a message |
| Encode in the client | Not built: the shell, the console and `COPY` would each need an encoder |
| Spool the rows on the mediator's disk, then encode while sending | Chosen. The scale is measured, every failure of the query is an ordinary error, and the row count is in the header and in the schema. It costs disk space, and the first byte waits for the last row |

Partial and truncated answers are refused. A metadata key was rejected as their mark, because `pandas.read_parquet` and DuckDB would show an unknown value as NULL without a warning.

Files named `.arrow` have the IPC file format, whose footer proves the end. For streams, the output is cut into blocks that end at odd offsets. Messages start at multiples of 8, so a mediator that stops between two writes leaves a stream that readers refuse.

## Libraries

- **parquet-java.** Its `ParquetWriter` and its codecs refer to Hadoop. `ParquetFileWriter`, the column writers and a compressor of 15 lines over zstd-jni, which the RPC layer already has, need none. The constructor with 7 parameters does not compile without Hadoop, because an overload of that arity takes a `Configuration`. Excluding JTS failed: `PrimitiveStringifier` loads it for every schema.
- **Arrow Java.** Its stream and file writers need `--add-opens java.base/java.nio`, in every launcher and for every node. `MessageSerializer` with a channel that copies needs no option.
- DuckDB answered `WHERE v > 5` without the row whose value is NaN, because the row group's maximum ignores NaN. So a file with a NaN has no statistics.

## Speed

The demo's 200,000 dossiers, with all nodes and the client on 4 cores of an overloaded machine, so only the ratios mean much. The formats alternated for 4 rounds. The ranges omit the first round, in which a cold Parquet export took 3.3 s and 4.8 s of CPU. The shell's times include 2.4 s for its start.

| 1,000,000 line items | Seconds | Mediator's CPU seconds | MB |
|---|---|---|--:|
| HTTP, JSON | 1.9 to 3.1 | 1.2 to 1.3 | 181 |
| HTTP, Arrow | 2.0 to 2.3 | 1.3 to 1.5 | 104 |
| HTTP, Parquet | 2.5 to 2.6 | 1.9 to 2.0 | 17 |
| `COPY`, CSV | 2.1 to 2.3 | 1.3 to 1.6 | 74 |
| `COPY`, Arrow | 1.9 to 2.3 | 1.2 to 1.4 | 104 |
| `COPY`, Parquet | 2.7 to 2.8 | 1.7 to 2.2 | 17 |
| Shell, CSV | 5.6 to 6.0 | 1.4 to 1.5 | 81 |
| Shell, Arrow | 4.8 to 9.1 | 1.4 to 1.7 | 104 |
| Shell, Parquet | 4.5 to 5.1 | 1.8 to 1.9 | 17 |

The console was not timed. It sends the HTTP request.

The worst gap was for whole documents, whose JSON is transcoded from the sources' bytes without objects. A profile showed each item value becoming a `BigDecimal` or a date and a number again, and an iterator for each struct. Stored numbers are now spooled as they are, and the writers' trees are arrays. The two builds did not alternate, so compare each with the CSV of its own run:

| 50,000 dossiers, mediator's CPU seconds | `COPY`, CSV (316 MB) | Arrow (169 MB) | Parquet (33 MB) |
|---|---|---|---|
| Before | 2.0 to 2.1 | 2.3 to 2.7 | 3.7 to 3.9 |
| After | 1.5 to 1.9 | 1.6 to 1.8 | 2.4 to 2.8 |

Parquet's remainder is its dictionaries, statistics and compression, on one thread after the query. Encoding columns in parallel was not tried.

The libraries add 12 MB of jars, and only an export uses their classes. `docfed --version`, which searches the same class path as a node, took 1.39 to 1.55 s of CPU before and 1.40 to 1.58 s after, in 5 alternating runs.

In 5 streams that a timeout ended during the transfer, with and without compression, curl failed and pyarrow refused the file.
