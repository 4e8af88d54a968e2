# The shell's table hid arrays and rounded JSON numbers

Fixed.

**Found by** a model tester of queries.

**How it showed.** `array_agg(port)` was shown as "2 items", `12345678901234567.89` within JSON as `1.2345678901234568E16`, and JSON's `null` as `NULL`.

**Cause.** `TablePrinter` took every array for a collection, and parsed objects into trees.

**Fix.** Only a column without a type is a collection. Other structures are copied token by token, as in the other formats.

**Test.** `ShellTest.aTableShowsArraysAndJsonAsTheyAre` failed without the fix.
