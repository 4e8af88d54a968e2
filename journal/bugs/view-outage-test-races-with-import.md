# A test amended a dossier before the views had read the import

`tests/view-outage-test-races-with-import`

**Found by** a CI run.

**How it showed.** Two cases of `ViewOutageTest` got 503 for a query at the snapshot before the amendment, while a source was stopped.

**Cause.** The setup waited for the state `ready`, which an empty view also has until it reads the import. A view that is then built after the amendment does not cover the earlier snapshot, so the query rightly needs the stopped source.

**Fix.** The setup waits until the views answer both queries without a source. The assertions are unchanged.

**Test.** In alternating runs, the earlier setup failed 5 of 184 times, exactly when its first query had contacted the sources. The new one failed 0 of 183 times.

**Cost.** None.
