# Previews recovered a hidden field through rules that the catalog query missed

**Found by** a model tester of access control, after the fix in [constraint-discloses-hidden-field.md](constraint-discloses-hidden-field.md).

**How it showed.** Twenty previews gave a hidden `credit_limit` through each of three rules: the trigger of an unmapped table that `ON UPDATE CASCADE` reaches, a `CHECK` whose function is declared `IMMUTABLE` but reads the table, and the predicate of a non-unique partial index.

**Cause.** `WriteRuleReader` read only the rules of managed tables, believed a function's declared volatility, which PostgreSQL does not verify, and looked for functions only in a table's constraints.

**Fix.** The query follows referential actions recursively, and lists partial indexes. A function or operator that is not built in makes a program of its constraint, index, default, generated column or domain, also through nested domains, arrays and casts.

| Option for a rule that a cascade reaches | Verdict |
|---|---|
| Refuse every write to the referenced table | Not built: the primary key of a table with `ON UPDATE CASCADE` on the identity would block all writes |
| Refuse writes to the referenced columns for `ON UPDATE`, and to the table for `ON DELETE` | Chosen |

**Cost.** `WriteRule` cannot express "only on insert" or "only on delete". So a default such as `uuid_generate_v4()`, or a trigger behind `ON DELETE CASCADE`, refuses updates too, until an administrator trusts it. The larger query was not timed.

**Test.** Twelve cases in `HiddenFieldProbeTest`. All failed with the previous query.
