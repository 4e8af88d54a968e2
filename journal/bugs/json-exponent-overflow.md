# A JSON number with a huge exponent caused an internal error

`clients/json-exponent-overflow`.

**Found by** a model tester of the sql area.

**How it showed.** A query got `INTERNAL` if an HTTP source's response held `1e99999999999`. `docfed amend` printed a stack trace for that number.

**Cause.** For an exponent beyond `BigDecimal`'s range, Jackson throws `NumberFormatException` instead of its own exception.

**Fix.** The query gets `SOURCE_ERROR`, and the command reports invalid JSON. The HTTP API already refused such queries and amendments with 400.

**Test.** `HttpStoreTest.reportsInvalidResponse` and `ClientCommandsTest.amendRefusesANumberThatIsOutOfRange`. Both were seen to fail without the fix.

**Cost.** None.
