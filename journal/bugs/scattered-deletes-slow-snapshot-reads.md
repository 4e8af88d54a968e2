# Snapshot reads were slow after scattered deletes of large items

`core/scattered-deletes-slow-snapshot-reads`

**Found by** a model tester of [the bound on before-images](before-images-exhaust-source-heap.md), which caused it.

**How it showed.** A document has 4,000 items of 50 KB. 400 amendments each delete ten items whose keys span the collection. A count at the earlier snapshot took 5.7 s instead of 1.0 s.

**Cause.** Each window decoded every revision whose one key span overlapped it, which was nearly all of them.

**Fix.** A revision keeps one span for each row if its items are at least 256 times as large as those spans. In one concurrent run of both builds, the count took 1.5 s with the fix, and exceeded its timeout of 3 s without it.

**Test.** `LargeBeforeImagesTest.windowDecodesOnlyTheScatteredDeletesThatHaveAKeyInIt`, which failed without the fix.

**Cost.** The spans stay on the heap, at up to 1/256 of the changed items' estimated size. Changes of smaller items keep one span for each fragment, and are still decoded for each window that it overlaps.
