# One large write makes other queries wait

**Ids:** `mongo-http/known-k12-large-drop-blocks-queries`, `known/large-create-blocks-postgresql-source`, `known/import-pauses-postgresql-amendments`, `known/large-update-blocks-embedded-source`, `known/small-imports-slow-postgresql-source`. **Open:** no fix has been attempted.

**Found by** model testers of the MongoDB store and of the known defects.

**How it showed.** On a busy machine, while one document of 500,000 items was created or dropped, the slowest query of another document took 13 s on PostgreSQL and 16 s on MongoDB. A large update on the embedded store delayed one by 0.5 to 1 s. An import paused a PostgreSQL source for 7 s, and many small imports raised its median read from 21 to 456 ms.

**Cause.** A shard applies commits in order, and a query waits until the shard has applied its snapshot's last commit.

**Test.** The scripts of these names in `docfed-system-tests/src/test/known-issues`, which are expected to fail. They compare times, so the suite tolerates a pass.
