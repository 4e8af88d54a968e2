# Some floats had other digits than in PostgreSQL

**Id:** `sql/float-text-digits`

**Found by** a model developer who compared the planner with PostgreSQL.

**How it showed.** `1e23::float8`, `9e9::real` and `5e-324::float8` were written as `1e+23`, `9e+09` and `4.9e-324`. PostgreSQL writes `9.999999999999999e+22`, `8.999999e+09` and `5e-324`. Both forms read back as the same value, but casts to text differed.

**Cause.** Java may write the midpoint of two adjacent values, and chooses among decimals of at least two digits. PostgreSQL does neither.

**Fix.** `FloatingPoint` searches the open interval with exact arithmetic, for subnormal values and those whose neighbours are at least 2 apart.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineFloats`. It was seen to fail without the fix. Afterwards, 378,030 values, including every power of two, had PostgreSQL's text.

**Cost.** Those values take longer to format. Not measured.
