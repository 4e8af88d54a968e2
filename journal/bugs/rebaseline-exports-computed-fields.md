# A rebaseline exported requests that no amendment may send

Fixed.

**How it showed.** With `computed_fields`, `docfed amend` refused 7 of the 8 requests that `source rebaseline --export` had written. The baseline had committed by then.

**Cause.** The requests set every logged value that the database lacked, including computed ones.

**Fix.** They omit the computed fields, also those of other sources' header parts. A row that differs only in such fields gets no request.

**Test.** `PostgresRebaselineTest.exportsRequestsWithoutComputedFields`.
