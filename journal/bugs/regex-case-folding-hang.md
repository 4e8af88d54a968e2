# A case-insensitive regular expression hung the mediator

**Id:** `access/regex-case-folding-hang`

**Found by** a model tester of the access area.

**How it showed.** `status ~* '[\u0080-\uffff]'` never answered, and kept its core after the timeout. After one such query for each processor, the mediator answered nothing until SIGKILL.

**Cause.** RE2/J follows each letter's case mappings until they return to it. In the JDK's Unicode version, those of U+1C80 to U+1C88 never do. The loop is in compilation, which is not metered.

**Fix.** RE2/J is no longer asked to fold. `RegexTranslator` adds the lower and upper case of each literal and range, from a sorted table in `CaseFolding`, which is what PostgreSQL does. That does not depend on which letters a JDK adds. View nodes, row filters and catalog queries share the class.

**Test.** `PostgresConformanceTest.combinationsGiveTheSameRows`, with the statements of `CombinationGenerator.combineTextFunctions`. Without the fix, it never ends. It was seen to fail without the fix.

**Cost.** As in PostgreSQL, `k` no longer matches the Kelvin sign, and a class before `-` in brackets is an error.
