# `config check` failed on a MongoDB view

`mongo-http/mongodb-check-fails-on-view`

**Found by** a model tester of the fixes to reads.

**How it showed.** A read-only source mapped a view and answered queries, but its check failed with code 166, also in the previous release.

**Cause.** `SourceCheck` listed the view's indexes.

**Fix.** It omits the advice on indexes for a view.

**Test.** `StandaloneReadTest.checkAcceptsAView`, which failed without the fix.

**Cost.** None.
