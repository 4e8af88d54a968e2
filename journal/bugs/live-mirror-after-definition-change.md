# A mirror answered for a definition that it had not captured

## Symptom

After `cluster apply` added a field to a live source, a query returned NULL for it, as a complete and fresh answer. A widened view lacked its new rows in the same way. This lasted until the resynchronization had committed, or for `max_staleness`.

## Cause

A mirror's freshness outlived the definition under which it was measured. Capture noticed the new mapping by its fingerprint and resynchronized, but a stale mirror counts as a valid earlier state, which it no longer was.

## Fix

The commit of a definition makes every mirror's freshness unknown, from that snapshot on. Only a barrier under the new definition restores it, and capture passes none before it has compared the fingerprint. Mediators wait up to 2 s for that, so a source whose mapping is unchanged fails no query.

`LiveRecoveryTest.mirrorOfAnEarlierDefinitionAnswersNothingUntilItHasResynchronized` failed before the fix.
