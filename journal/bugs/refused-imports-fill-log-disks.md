# Refused imports keep their space on the commit log's disks

`core/refused-imports-fill-log-disks`. **Open:** no fix has been completed.

**Found by** a model tester of the core.

**How it showed.** A file of 50 MB whose last line repeated an id was imported several times. Each attempt left up to 170 MiB on every log node's disk of 512 MiB, and the corrected file was refused because the disk was too full.

**Cause,** from reading the code. All chunks are uploaded before the ids are checked. Abandoning them writes tombstones, and the Raft log is truncated only after another 128 MiB of entries.

**Proposed fix.** Compact the deleted range and take a snapshot when an upload is abandoned or refused.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
