# A forced adoption skips the amendments of ids within an earlier release's import

`operator/earlier-import-skips-forced-replay`

**Found by** a model tester of the operator area.

**How it showed.** Under release 77807e3b, at a PostgreSQL source of only payments, amend one payment of order 5, delete another, and import orders 1 and 9. Upgrade, and force the adoption of an older copy. Neither amendment was replayed. With orders 8 and 9, both were.

**Cause.** The log has only the id bounds of that import. `ReimportedIds` counted each id within them whose last amendment had only deleted rows at this shard, even if the document still existed.

**Fix.** The id counts only if the document's last amendment before the import, at any shard, is a drop.

**Test.** `ReimportedIdsTest`, two of whose three cases failed without the fix. The tester's script, which runs both releases, passes.

**Cost.** One history read for each such id and import. Not measured.

**Still open.** A dropped document within the bounds [returns from an older copy](forced-older-copy-omits-amendments.md).
