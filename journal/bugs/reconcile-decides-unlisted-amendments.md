# `source reconcile` decided about amendments that it had not listed

## Symptom

With a missing ledger and 1,230 amendments, the command listed the oldest 1,000, which the database had. `--discard` then also discarded the other 230, among them the two that were really lost. `--only` with an unlisted version did nothing, silently.

## Cause

A comparison ends at 1,000 lost attempts, and the decision was repeated until none was left.

## Fix

A decision covers the attempts of its first comparison, and the output says that more may follow. `--all` asks for the earlier behaviour, because a long history would need thousands of runs. An unlisted version is an error.

`CaptureSimulation` now has listings of four attempts, and bounds what one decision settles. It failed before the fix.
