# The verification of a MySQL mirror missed unlogged changes of invalid rows

**Found by** a model tester of clients and connectors.

**How it showed.** After an unlogged delete of a row with an invalid id, every search failed for good. After an unlogged update of an invalid row's valid field, a search for the new value was complete without it.

**Cause.** `MirrorVerifier` skipped keys without an id, and compared only the keys of invalid rows, although readers dismiss them by their values.

**Fix.** It compares those values, and the scanned headers without an id. Their difference counts only if no such row had an event during the pass.

**Test.** `UnloggedInvalidRowTest`.
