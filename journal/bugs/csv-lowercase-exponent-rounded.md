# An import accepted a rounded number with a lowercase exponent

`clients/csv-lowercase-exponent-rounded`

**Found by** a model tester of the clients and connectors.

**How it showed.** A CSV cell `1.23457e+11`, as `awk` and `printf %g` write 123456789012, was stored as 123457000000. The same cell with `E` was refused.

**Cause.** `CsvNumbers` knew only the spreadsheets' uppercase form.

**Fix.** A number with either letter is refused if it has fewer digits than its column holds. `%g` rounds no integer of up to six digits, so `1e+05`, which R writes for 100000, is still read.

**Test.** `InputFileTest.refusesNumberThatAnExportMayHaveRounded`, which was seen to fail without the fix.

**Cost.** An exact `1e+06` is refused too, because nothing tells it from a rounded 1000004.
