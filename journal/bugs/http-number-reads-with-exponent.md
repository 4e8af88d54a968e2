# An HTTP source's number read as text with an exponent

`clients/http-number-reads-with-exponent`.

**Found by** a model tester of the clients area.

**How it showed.** A service returned `{"id": 1, "note": 0.0000001}`, and the `VARCHAR` field `note` read as `1E-7`. Text ids and paging cursors took the same conversion.

**Cause.** Jackson's `asText` calls `BigDecimal.toString`, which uses an exponent below 0.000001.

**Fix.** `ServiceClient.formatScalar` writes plain digits for fields, ids and cursors. Beyond a scale of 1,000 the exponent stays, so that `1e999999999` cannot fill the heap. MongoDB does not allow a numeric type for text without codes.

**Test.** `PagingTest.readsANumericIdAndCursorWithoutAnExponent`.

**Cost.** `1e3` in a text field reads as `1000` instead of `1E+3`. The parsed tree does not keep the service's spelling.
