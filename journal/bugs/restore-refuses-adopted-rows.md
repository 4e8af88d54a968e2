# A backup of adopted rows could not be restored into the same schema

`operator/restore-refuses-adopted-rows`

**Found by** a model tester of the operator's tools.

**How it showed.** `restore` exited with 1 if an adopted row violated a `NOT VALID` check, or if a `BEFORE INSERT` trigger set a mapped column.

**Cause.** A copy was loaded like a new import. Its staging tables enforced every check.

**Fix.** A copy is staged without the checks. If the tables then refuse it, `ConstraintOverride` suspends the refusing triggers and `NOT VALID` constraints for that transaction. Other triggers still fire, because they may fill unmapped columns.

**Test.** `TrialTest.copyPassesTriggersAndChecksThatAreNotValid`.

**Cost.** None.
