# Damage between a block's verification and its use reached an answer

`block-verification`

**Found by** a model's review of commit d73f8773, which removed the second verification to save CPU, and deleted its test.

**How it showed.** Only in a test: a byte that changed after `verifyRange` was returned by the same read. The kernel may evict a verified page and read it again from a damaged disk while a read runs. A merge could have written such bytes to a new segment, with valid checksums.

**Cause.** A read verified each block once, before its first use.

**Fix.** `SegmentRead` records the blocks that a read uses, and verifies them again before the read returns, or before its exception leaves it. Merges and reindexing do so every 512 blocks. A dictionary's strings are validated before they are cached. Resident chunks are anonymous memory and need neither verification, but a read verifies each chunk that was evicted while it ran.

A page that is read damaged, evicted again and then read intact, all within one read, is not detected. That takes a disk that returns different bytes for one sector.

**Test.** `ReadValidatorTest.findsDamageBetweenVerificationAndUse` is restored, without its parameter for the disk read counter, which no longer exists. `cachesNoStringFromPageDamagedAfterItsVerification` and `ResidentChunksTest.findsDamageToAChunkThatIsEvictedDuringTheRead` are new. All three failed before the fix. `verifiesABlockOnceInEachRead` required a read to ignore such damage, and is replaced by `verifiesABlockInEachRead`.

**Cost.** A block outside the resident chunks takes two checksums instead of one, and concurrent reads no longer share a verification. `experiments/store-layouts` ran on the tariff of 500,000 dossiers with `-Ddocfed.store.resident_mib=0`, the worst case, three times for each build in turn. The machine was overloaded, so the runs vary by as much as the builds differ. Medians in microseconds:

| Subquery | Before | After |
|---|---|---|
| Fetch 50 ids | 305, 272, 332 | 306, 263, 279 |
| Prefix and value, 2,000 ids | 256, 261, 223 | 266, 376, 402 |
| Prefix, 50 ids | 65, 58, 60 | 46, 58, 78 |
| Sum of duty, 500 ids | 157, 180, 228 | 140, 225, 261 |

The effect on a cluster's searches is not measured.
