# A trigger's SQLSTATE took the source offline

`postgres/trigger-error-code-closes-store`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A trigger refused a change with `ERRCODE = '55000'`. The amendment got 503, and so did other clients' queries for half a second.

**Cause.** Errors were classified only by SQLSTATE, which a trigger chooses freely.

**Fix.** An error from a `RAISE` statement is a refusal, whatever its state.

**Test.** `TrialTest.triggerRefusesWithAnyState`.

**Cost.** None.
