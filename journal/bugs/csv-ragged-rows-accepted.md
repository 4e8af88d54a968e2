# CSV rows with too few or too many cells were stored

**Id:** `files/csv-ragged-rows-accepted`

**Found by** a model tester of the files area.

**How it showed.** A file that was cut off at `2,Bo,12` stored the total 12.00 and two NULLs. The row `4,Lane, Ada,Paris,` under four columns stored `Ada` as the city. Both imports exited with 0.

**Cause.** `CsvFile.parseRow` never compared the cell count with the header row's, and ignored a blank surplus cell.

**Fix.** A row must have the header row's cell count. It may omit only trailing unnamed columns. A file that is cut off inside its last cell cannot be told from a whole one, because RFC 4180 makes the last line break optional.

**Test.** `InputFileTest.refusesRowsThatDoNotFitTheHeaderRow`. It was seen to fail without the fix.

**Cost.** Files that omit trailing empty cells are now refused.
