# MySQL items were missing if only the collation joined them to their header

**Found by** a model that listed the known issues.

**How it showed.** Under the default collation, a foreign key joined the item `abc` to the header `ABC`. A complete answer lacked that item.

**Cause.** docfed compares ids by their characters.

**Fix.** If the source maps the header, and both identity columns have one collation, every read gives an item the id of the header that the database joins to it. An event has only the item's own spelling. So before each commit, `IdSpellingCheck` looks up the ids of changed items, and of new and deleted headers (a model tester showed that a respelled header lost its items without the latter), and a different spelling resynchronizes the source.

| Option | Verdict |
|---|---|
| Refuse such collations | Refuses most MySQL databases |
| Make the item invalid | Needs the same lookups, and fails queries that the database answers |
| Resolve each event like a surrogate key | Would avoid the resynchronization, but the resolver compares references by their bytes, and excludes amendments |

**Cost.** With a text identity, a scan looks up each item's header, and a commit takes a few more queries. Not measured. An owner who keeps writing other spellings keeps the source resynchronizing, and an amendment of such an item is refused.

**What remains.** The lookup sees the present header. If that has been deleted since, a lagging mirror's intermediate version can omit the change. A source without the header cannot look it up.

**Test.** `CollatedIdTest`. It failed without the fix. Its case of a respelled header was not run without that one.
