# Metered evaluation, and bounds in bytes

## Problem

Four queries with `carrier || $1 LIKE $2`, on 20 KB of text and a 10 KB pattern, froze a mediator for minutes. `LIKE` was quadratic, the deadline was checked only every few thousand rows, and a virtual thread that never blocks keeps its carrier. 1,600 columns of 900 KB exhausted the heap, because a row was measured only after it was built.

## Options

| Option | Verdict |
|---|---|
| Limit the lengths of patterns and parameters | Not built. The next function would need its own limit, and 1,000 moderate predicates cost the same as one large one |
| Pass a deadline to every evaluation context | Not built. The rewriter, the rechecks and the fetch plans create contexts too, and a constant expression is evaluated by the rewriter. One forgotten site is the same fault again |
| One meter for each request, in a scoped value | Chosen. Every context that is created on the query's thread finds it |

Each node, character and digit adds work. After about a millisecond of it, the meter checks the deadline, asks admission for the next slice, and yields. After 100 slices the request moves to the bulk lane. Operands that are held while others are evaluated, the values of `DISTINCT` and `string_agg`, compiled patterns and the row under construction are all charged to the request's memory.

`LIKE` takes the first occurrence of each segment between `%` signs: by Knuth-Morris-Pratt, or by shift-and if the segment has `_`. The latter costs one word for each 64 pattern characters at each position. Only convolution would be linear there, and the meter makes that unnecessary.

Regular expressions use RE2/J, which reads its input through a `CharSequence` that adds work. RE2/J does not bound the program that nested repetitions compile to, so the translation from PostgreSQL's syntax counts it first.

## Messages

`ORDER BY` over 5,000 values of 10 KB asked a source for all values in one message of 50 MB. Splitting the request after that failure was rejected: the source would already have built the result, and the mediator would still hold every part. Text is now read only by fetches, which have a byte budget, and sorted by the operator that spills. A statistics sample is thinned until it fits.

That makes an order by text a scan of all matches. One year of 3 million dossiers by `mrn` took 2,250 calls, with 905 to 977 ms of mediator CPU and 2.3 to 2.7 s at the sources, on a shared machine. Letting header-only batches grow from 4,096 to 32,768 documents gave 360 calls, 465 to 510 ms and 0.4 to 0.5 s.

## Cursors

A cursor holds its request in base 64, so a request near 1 MiB gave a cursor above it. Compression alone cannot fix that for random text, and storing the statement on a mediator would make mediators stateful. The cursor is compressed, the request that carries it may have 2 MiB, and a very large sort key is replaced by the row's number.
