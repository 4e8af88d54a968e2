# Data rows above a CSV header row were skipped as titles

**Id:** `files/csv-rows-above-header-dropped`

**Found by** a model tester of the files area.

**How it showed.** `sort items.csv` moves the header row below the data. The import then reported the expected number of documents, and stored none of their 2,000 items.

**Cause.** Every line before the first one that named the identity was discarded unread.

**Fix.** `CsvFile` refuses a skipped line that has the shape of a row: the header row's cell count, an id, and another value. With a text identity, it must also have every required value, so that padded title lines still pass.

**Test.** `InputFileTest.refusesRowsThatDoNotFitTheHeaderRow`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
