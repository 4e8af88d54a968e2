# A second rebaseline hides a new difference

Fixed before any release.

**Found by** a model tester.

**How it showed.** An amendment creates a document, the owner corrects one of its fields, and the operator accepts that with `--discard`. The database is later restored from a dump without the document. The next rebaseline listed nothing, and accepted it without a decision.

**Cause.** A baseline remembered each decision by commit and document, so one decided field covered every row and field of that commit.

**Fix.** It remembers a fingerprint of the row, the field, the commit and the value that the database had instead.

**Test.** `RebaselineTest.decisionCoversOnlyTheSameDifference`.
