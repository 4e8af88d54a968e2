# After `commit-log-1` was removed, every change moved the view nodes

Fixed.

**Found by** a model tester of placement.

**How it showed.** On one machine, `cluster scale --log-nodes 3` removed a dead `commit-log-1`. Each later change was refused with "these options move the running node view-1".

**Cause.** The view nodes' ports had their own derivation of the base port, from the first member.

**Fix.** `LocalLayout` derives it in one place.

**Test.** `LocalLayoutTest`.
