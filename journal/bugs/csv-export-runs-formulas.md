# A spreadsheet ran text of a default CSV export

Fixed.

**Found by** a model that listed the known bugs from the manual.

**How it showed.** A stored text such as `=cmd|x` reached a `.csv` or `.tsv` file from `docfed sql -o`, or from the console, unchanged.

**Cause.** The default had been changed to unchanged values, because the escaping format also marked codes such as `0101`, which programs then read with an apostrophe.

**Fix.** Without `--format`, only text that a spreadsheet would run gets an apostrophe, and the shell and the console say how many cells that was. Codes and signed numbers stay as they are. `raw-csv` and `tsv` write everything unchanged, by request.

**Tests.** `ShellTest.aCsvFileEscapesOnlyFormulasByDefault` failed without the fix. `ExportTest` and the console's `search.test.js` required the unchanged formula. They now require the apostrophe, and `ExportTest` also the unchanged text under `raw-csv` and `tsv`.

**Cost.** The default is not reversible: a stored `'=1` and `=1` give the same cell. An import refuses such a cell unless it is given a dialect.
