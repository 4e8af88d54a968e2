# A MongoDB view with a collation cannot be queried

`mongo-http/mongodb-view-with-collation-fails`. **Open.**

**Found by** a model tester of the clients and connectors area.

**How it shows.** A read-only source maps a view with the collation `{locale: de}`. `config check` accepted it, and all 41 queries got 502 with code 167.

**Cause.** Every scan uses the `simple` collation, and MongoDB refuses to override a view's.

**Partial fix.** `config check` now refuses the view, and names the cause and the remedy. Queries still fail.

**Option that was not built.** Under the view's collation, text ids and keys have another order, and their ranges omit rows. Scans would need a second set of filters, and a sort in docfed.

**Test.** `StandaloneReadTest.checkRefusesAViewWithACollation`, which failed without the check. The script `mongodb-view-with-collation-fails` shows what remains.

**Cost.** One more `listCollections` for each view in `config check`.
