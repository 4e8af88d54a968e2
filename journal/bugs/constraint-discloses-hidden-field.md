# Previews recovered a hidden field through a constraint

**Found by** a model tester of access control.

**How it showed.** The table had `CHECK (amount <= credit_limit)`, and `credit_limit` was hidden. A binary search of 20 previews, with statuses 200 and 400, gave its exact value, 73,519. Nothing was committed.

**Cause.** The refusal's text was redacted, and its status was the answer.

| Option | Verdict |
|---|---|
| Refuse the policy when it is set | Not built: the owner can add the constraint later, every source would have to be up to create a user, and the officer could write no other field either |
| Refuse every write to a database that holds a hidden field | Not built: most tables have no such rule |
| Search a trigger's source for the column's name | Not built: it can call other functions, or read the whole row |
| Read the rules for each amendment, and refuse the writes that run one which can read a hidden field | Chosen. A trigger can read anything, so an administrator may trust it by name |

**Fix.** `Store.listWriteRules` and `WriteRuleCheck`. The refusal depends on the catalog and on which visible fields change, and precedes the dry run. It costs one call with one catalog query, only for a user with a hidden field in an external source that the amendment changes. That was not timed.

**The same kind.** The row filter is such a rule: under `amount <= credit_limit`, "would not satisfy your row filter" was the same oracle, without any database.

**Test.** `HiddenFieldProbeTest`, with nine kinds of PostgreSQL rules, and a MongoDB validator and index. All failed without the check. `RefusalPolicyTest.rowFilterIsNoOracleForAHiddenField`.
