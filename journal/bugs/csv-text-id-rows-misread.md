# With text ids, a repeated CSV header row became a document, and a blank id was dropped

**Id:** `clients/csv-text-id-rows-misread`

**Found by** a model tester of the clients and connectors.

**How it showed.** An import of `cat january.csv february.csv`, with only text columns, stored a document with the id `order_id`. A row such as `" ",""`, which `docfed sql` exports, was skipped as empty.

**Cause.** Rows were never compared with the header row, and any row of blank cells counted as empty, quoted or not.

**Fix.** A row that repeats the header row is refused. A row whose text id is quoted white space is a document.

**Test.** `InputFileTest.textIdentityMayBeBlankButNotAHeaderRow`. It was seen to fail without the fix.

**Cost.** None in speed, availability or format.
