# Large compressed pages failed in some mediators

**Found by** `ContentEncoderTest`, only when other tests had loaded RocksDB first. No release has it.

**How it showed.** In 5 of 8 processes that loaded RocksDB before Zstandard, asking for compression threads threw "Unsupported parameter", which would fail every compressed page above 384 KiB.

**Cause.** zstd-jni 1.6 looks its functions up by name in all libraries of the class loader, in an order that depends on their temporary file names. RocksDB's library exports a copy of Zstandard without threads.

**Fix.** zstd-jni 1.5.7, which calls its own functions through JNI. `ContentEncoderTest` refuses a version that has the new binding.
