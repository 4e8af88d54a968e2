# A rebaseline accepts a database that lacks adopted rows

**Found by** a model tester of the known bugs.

**How it showed.** A database had 10 of its 100 adopted rows. The command printed that it lacks 0 commits, and exited with 0.

**Cause.** It compared only what the log holds, and the log has only a checksum of adopted rows, which any edit changes.

**Fix.** Each adoption and rebaseline records the number of rows and their range of ids (`RowCounts`). The comparison adds the later commits and generated imports, and needs `--discard` if the database has fewer. It also does if an earlier release recorded no count.

**Test.** `RebaselineCommandTest`. It failed without the fix.

**Cost.** An adoption reads the keys of all items once more, and a rebaseline twice. It also generates each generated import again. Neither was measured.

**Remains.** An owner's new row inside that range hides a missing one. Exact ids would put every adopted key into the log.
