# A foreign key between two sources' tables stopped a replay

`postgres/cross-source-foreign-key-replay`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** Two managed sources shared a database, and `payments` referred to `orders`. After a restore, one node had already dropped the header when the other inserted the payment, so it stayed `recovering`.

**Cause.** Each node applies the commits at its own pace.

**Fix.** Adoption refuses a foreign key from or to a table that another source manages. A lock for each key orders two adoptions that begin at once; without it, the bug's script still failed. A cluster that has one still starts; its owner drops the key to let a replay finish.

**Test.** `TrialTest.refusesForeignKeyToTableOfAnotherSource`.

**Cost.** None.
