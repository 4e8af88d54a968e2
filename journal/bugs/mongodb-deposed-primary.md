# A read-only source answered from a primary without a majority

Fixed.

**How it showed.** A primary that is cut off reports itself as the primary until its election timeout. All its writes are confirmed, so the wait for the majority passed, and the answer would lack the writes of a successor.

**Fix.** `PrimaryCheck` sends a linearizable read before each subquery, except to a set of one member. It needs no further privilege.

**Test.** `DeposedPrimaryTest` kills the other member of two, and got an answer before the fix. Electing a real successor with fail points did not work: the old primary learned the new term each time, or the election never ended.

**Cost.** A no-op in the oplog and a majority round trip for each subquery. It was not measured.
