# Exports for spreadsheets and for programs

## Problem

One CSV file served both. It wrote `0101` as `'0101`, which LibreOffice and Python keep, so a lookup failed. Without the apostrophe, `0101` became 101, `3/4` a date, and `=1+1` a formula. CSV has no types, so no escape suits both readers. `sql -o` also wrote JSON Lines into files named `.xlsx`, `.tsv` and `.csv.gz`.

## Options

| Option | Verdict |
|---|---|
| A JavaScript library in the console, and a Java one in the shell | Not built: two sets of typing rules, and the build has no JavaScript step |
| The mediator streams the workbook | Not built: a refused cell or a missing source is known only at the end, when a browser can learn nothing but that the connection broke |
| The mediator builds it in the request's memory, and sends the outcome in a header | Chosen. One implementation, and every failure is an ordinary error |
| Apache POI, or fastexcel | fastexcel: it writes rows as they come, with inline strings and no temporary file. POI was not tried |

The cost is a size limit, that of a request's memory. Excel's own limit is 1,048,576 rows.

## What a cell can hold

A spreadsheet has doubles, so a number above 15 digits is text, such as an id above 2^53. Readers round times to milliseconds, and disagree before March 1900, so those values are text too.

fastexcel drops control characters, and marks white space as significant only in rich text. So `CellWriter` escapes the first as `_x0001_`, and writes padded text as rich text. LibreOffice shows both unchanged. Excel was not available to test.

## CSV

A `.csv` file now has unchanged values and no byte order mark. `--format csv` keeps its apostrophes, because a script may rely on it against formulas.
