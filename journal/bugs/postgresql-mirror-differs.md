# A PostgreSQL mirror differed from its database for good

**Found by** model testers of live sources and of reports.

| How it showed | Cause | Fix |
|---|---|---|
| The first load had 26,666 of 30,000 rows under a `citext` key | Off the search path, `>` was the operator of `text`, and `ORDER BY` that of `citext` | Each range adds the schemas of the keys' types to its search path. A row comparison cannot name one operator for each column. Such a mirror resynchronizes once |
| A renamed label or a dropped attribute in a composite type kept its old text | The fingerprint followed only domains and arrays | It follows attributes and ranges too. Types such as `regclass` print any object's name, and are refused |
| Under a surrogate key, an item had the TOASTed value of the item that it replaced | An omitted value was filled from the mirror's row with that key, despite a range tombstone | Such a row is read again |

A value that the last bug has already written stays until it changes or the source resynchronizes: nothing marks it.

**Tests.** `LiveCatalogTest` and `LiveJoinTest.mirrorFollowsEveryChangeOfEitherKey`, which failed before.
