# MySQL values differed from what the server shows or stores

## Symptom

A `DOUBLE(10,2)` with 1.14 read as 1.1400000000000001, so `= 1.14` was false, and the row was invalid as a `DECIMAL`. A `FLOAT(12,2)` with 1234567.88 read as 1234567.90. A `utf32` text lost a leading U+FEFF, and MariaDB's `YEAR(2)` read differently in a load and in the stream. Amendments were accepted although a `JSON` column rounded a long number, or a text column dropped trailing whitespace that did not fit.

## Cause

The server rounds to a declared scale in binary arithmetic, and again when it prints or compares. The decoder took the shortest digits of the stored bits. The encoder knew only the trailing spaces of `CHAR` and `VARCHAR`.

## Fix

`Column.roundStoredNumber` gives the meaning of a stored number to both the decoder and the encoder. The encoder asks the server for a text's bytes and a JSON value's numbers, where they matter. `YEAR(2)` is refused.

`ColumnTypeTest.readsFractions`, `readsTexts` and `AmendmentTest.storesAValueExactlyOrRefusesIt` failed before the fix.
