# A failed export through a symbolic link destroyed the old file

**Id:** `files/output-symlink-left-partial`

**Found by** a model tester of the files area.

**How it showed.** `docfed sql -o latest.csv`, where that is a link to a regular file, failed after some rows. The old export was gone, and the file held part of the new one. A successful export also changed a file's mode to 0600.

**Cause.** A link was treated like a device, and written in place.

**Fix.** The new `OutputFile` follows links, and replaces their target once the export is complete, with the old file's permissions. Devices, pipes and descriptors such as `/dev/stdout` are still written in place.

**Test.** `ShellTest.exportThroughALinkReplacesItsTargetOnlyOnSuccess`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
