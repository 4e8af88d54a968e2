# An import committed codes that could not be read

`clients/import-commits-unreadable-code`

**Found by** a model tester of the clients and connectors.

**How it showed.** A `boolean` column was mapped with the codes `t` and `f`. An import got 200, and then queries of the field and the document's `drop` got 502.

**Cause.** PostgreSQL stores `t` as `true`, which is no code. An import compared its rows only after COPY had converted them.

**Fix.** A load checks that each code that it has staged in a column of another type than text reads back as itself.

**Test.** `TrialTest.refusesImportOfCodeThatTheColumnRespells`.

**Cost.** None.
