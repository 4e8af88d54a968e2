# A source replica filled its disk with a copy, and exited at every start

`core/replica-copy-never-fits`

**Found by** a model tester of the core area.

**How it showed.** One of an embedded source's three replicas was down while a single document was imported. Its disk was 60% full, with 153 MiB free. At each of two starts it copied the whole shard, filled the disk, and exited with "No space left on device". With a disk that was 30% full, it became ready.

**Cause.** The commit log holds no import of a replicated embedded source, so the node copies a replica's files. It received them beside its outdated store, which needs room for two. The commit log had [the same mistake](snapshot-copy-never-fits.md).

**Fix.** The sender first states the size. If the copy would leave less than 64 MiB, the node deletes its store before it, provided that this makes room, and that a majority of the shard's replicas, without this node, has applied the shard's last commit. An import is acknowledged with as many copies. If the copy cannot fit, the node stays `recovering`, names both sizes, and tries again.

The tester's case now becomes ready. With a second replica down, the node waited, and deleted its store once that was back. It also recovered from a kill just after the deletion.

**Test.** `ReplicaCopierTest`, two of whose cases were seen to fail without the check.

**Cost.** One of only two replicas never deletes its store, which is the only second copy of earlier imports, so its disk must be enlarged. A waiting node makes each replica write a checkpoint every 30 s. A sender of the previous release states no size, and its copy is not checked.
