# An index with `prepareUnique` stopped a managed MongoDB source

**How it showed.** The owner began to convert an index to a unique one. An import with a duplicate value committed, the store could never apply it, and every query got 503.

**Cause.** Such an index refuses new duplicates, but lacks the option `unique`, which was all that docfed read.

**Fix.** It counts as unique: imports and the node's start refuse it by name, and amendments reserve its values.

**Test.** `OwnerDocumentTest.refusesAnImportWhileAnIndexIsBeingMadeUnique`, which failed without the fix.
