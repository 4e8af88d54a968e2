# An invalid row disclosed that a hidden document exists

Fixed.

**How it showed.** A live document outside a user's row filter had an invalid value. Its history, preview and amendments gave that user 502, and those of an absent id 404.

**Cause.** Those requests read the header through a client that fails on any invalid row of the id, before the row filter is tested. Queries test the filter on the row's valid fields.

**Fix.** They ask the query engine whenever an invalid row exists, for hidden and absent ids alike. A second evaluation of filters on partial rows would have had to agree with the first in every case. Under a row filter, a `create` counts an invalid row as a hidden document, so it gets 409, or the 403 or 400 that precedes that.

**Test.** `LiveAmendmentTest.answersForAHiddenInvalidDocumentAsForAnAbsentOne` and `refusesACreateOfAHiddenInvalidIdAsOfAHiddenValidOne`.
