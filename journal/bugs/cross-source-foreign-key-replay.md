# A foreign key between two sources' tables stopped a replay

`postgres/cross-source-foreign-key-replay`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** Two managed sources shared a database, and `payments` referred to `orders`. After a restore, one node had already dropped the header when the other inserted the payment, so it stayed `recovering`.

**Cause.** Each node applies the commits at its own pace.

**Fix.** Adoption refuses a foreign key from or to a table that another source manages. A lock for each key orders two adoptions that begin at once; without it, the bug's script still failed. A cluster that has one still starts; its owner drops the key to let a replay finish.

**Test.** `TrialTest.refusesForeignKeyToTableOfAnotherSource`.

**Cost.** None.

## A key that exists already

**How it showed.** A model developer added the key after both adoptions, which is also the state of a cluster that an earlier release adopted. The store refused the committed drop of a referenced header, with a plain, a deferred and a cascading key.

**Fix.** `ConstraintOverride` suspends such a key for the write that it refuses, without `override_constraints`. Only docfed writes the two tables, and the refusal comes from the order in which its nodes apply the commits. Waiting for the other source was rejected, because that source may be ahead.

**Test.** `TrialTest.appliesCommitThatAForeignKeyToAnotherSourceRefuses`, which failed without the fix.

**Cost.** The key returns as `NOT VALID`, even if the other source was only behind. The node's role must own the referencing table.

**Review of consent.** Adoption alters no constraint: `OwnerRules.checkForeignKeys` only refuses, and in a cluster that was started over such a key, the key stayed valid. `ConstraintOverride` is the only code that does, and only after a write was refused. Without `override_constraints` it covers two cases, which the manual states: the key above, and the triggers and `NOT VALID` constraints that refuse a copy, which return unchanged.
