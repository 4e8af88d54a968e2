# CSV from a pipe lost its first 64 KiB, or hung

**Id:** `files/csv-pipe-drops-rows`

**Found by** a model tester of the files area.

**How it showed.** An import of `stdin.csv`, a link to `/dev/stdin`, stored about 17,000 of 20,000 rows and exited with 0. A named pipe made it wait forever.

**Cause.** `CsvFile` opens its path twice, to find the header row and to read the rows.

**Fix.** Anything but a regular file is refused before it is opened. The manual never offered CSV from a pipe, and JSON Lines still streams.

**Test.** `InputFileTest.refusesCsvThatIsNotARegularFile`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
