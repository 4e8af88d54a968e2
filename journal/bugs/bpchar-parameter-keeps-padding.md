# A padded `bpchar` parameter matched nothing

**Found by** a model reader of `ValueDecoder`.

**How it showed.** `customer = $1` with the `bpchar` value `'c3  '` matched in PostgreSQL, and returned no row in docfed.

**Cause.** The value was decoded as text. PostgreSQL drops the padding when it converts `bpchar` to text.

**Fix.** `ValueDecoder` does the same, in both formats and in arrays.

**Test.** `PostgresJdbcTest.ignoresThePaddingOfABpcharParameter`, which failed without the fix.
