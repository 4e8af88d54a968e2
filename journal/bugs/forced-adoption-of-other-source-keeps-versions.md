# A forced adoption of a source without `_version` keeps every version

`operator/forced-adoption-of-other-source-keeps-versions`. **Open.**

**Found by** a model developer, as the remainder of [an earlier fix](forced-adoption-keeps-versions.md).

**How it shows.** One source holds the header's first field, and a PostgreSQL source holds `total`. Release the database, change `total` from 10 to 99 as its owner, and force the adoption. The document still has `_version` 1, so an amendment with `expected_version` 1 overwrites the owner's change.

**Cause.** The earlier fix raises the versions that the adopted shard stores. Only the sources of the header's first field store any.

**Test.** The script `forced-adoption-of-other-source-keeps-versions`.
