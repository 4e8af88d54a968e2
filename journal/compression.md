# Compressing responses

## Problem

At 3 billion dossiers an answer averages 363 KB, `top_value` 3.4 MB, and the test cluster's tunnel costs about 20 µs of CPU a KB.

## Codecs

Ratio, and µs of thread CPU a KB to compress + decompress, on a shared machine. The window is 128 KiB.

| Payload | zstd -5 | zstd -1 | zstd 1 | zstd 3 | deflate 1 |
|---|---|---|---|---|---|
| Answers as JSON, 154 KB | 3.6, 2.1 + 1.0 | 4.6, 1.8 + 0.6 | **5.5, 2.0 + 0.7** | 5.5, 2.6 + 0.7 | 4.5, 6.3 |
| The tariff's 50 dossiers, 54 KB | 1.9, 1.9 + 0.7 | 2.1, 2.2 + 0.7 | **2.3, 2.6 + 1.0** | 2.4, 4.8 + 1.2 | 2.3, 12.8 |
| The treasury's 50 dossiers, 2.9 KB | 1.4, 2.2 + 1.3 | 1.7, 2.9 + 1.3 | 1.8, 6.7 + 3.2 | 1.8, 7.4 + 2.6 | 1.8, 24.5 |
| A list of ids, 0.9 KB | 1.0 | 1.0 | 1.1 | 1.1 | 1.1 |

The negative levels were expected to be much faster, and were not. Level 1 is used everywhere.

## Choices

- **To clients**, the handler's thread compresses each 384 KiB chunk. Netty's `HttpContentCompressor` would run on the event loop, where 3.4 MB take 7 ms from every other connection.
  A body is one stream, flushed after each chunk, so no client needs to support concatenated frames or members.
- **Between nodes**, a KB of a large fetch saves 11 µs of that tunnel and costs 3.7. Small responses and id lists gain nothing, so the threshold is 8 KiB, and a result that saves under an eighth is sent plain.
  Within one machine it is off. The option travels in a byte after the handshake's proof, which an older node ignores.
- On one machine, compression to clients only costs: about 0.16 ms of the mediator for the mix's 80 KB a search. It was 38% of a mediator's Java samples with views, so the driver does not ask for it on loopback.

## Large pages

At 3 billion dossiers, one thread wrote and compressed the 3.5 MB of a `top_value` page. Writing takes about 0.7 µs a KB and compression 2, so three or four compressing threads keep up with one writer.

| Option, for a page of 4.1 MB on four shared cores | ms | KB |
|---|--:|--:|
| one thread | 8.6 | 676 |
| a minimum match of 5 or 7, hash tables of 2^12 or 2^16 entries | 7.8 to 8.8 | 676 to 691 |
| level -1 | 8.2 | 837 |
| **Zstandard's own workers, 3 of them, with jobs of 512 KiB and no overlap** | 5.2 | 676 |

The workers compress while the handler writes the next chunks, and the body stays one frame. Only interactive queries get them, from their first full chunk on.

The workers exposed a fault of zstd-jni 1.6. It looks its functions up in all libraries of the class loader, and RocksDB's exports a copy without threads. With RocksDB loaded first, 5 of 8 processes took that copy, and each large page failed with "Unsupported parameter". The build now uses 1.5.7, whose JNI functions are its own. It needs direct buffers, so a chunk is copied once, as before.

- Not built: a frame for each chunk, on virtual threads. Some clients decode only the first frame.
- Not built: writing the JSON on several threads. At 160 MB/s the link takes 4 ms for the page, and one writer 3.
- Not built: sending rows before all fetches have arrived. A source that then failed would abort the connection instead of giving a 503.
