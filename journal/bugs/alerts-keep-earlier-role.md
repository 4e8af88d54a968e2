# Saved searches kept the role with which they were saved

Fixed. A model tester of policies found it.

**How it showed.** After an identity provider changed a user's role, the searches ran under the old role's policy. A promoted user missed alerts. A demoted one got a `resynchronize` with the number and time of each commit that matched on a hidden field.

**Cause.** Only a search stored the role. The notice and the inbox position copied the withheld alert's commit.

**Fix.** A request for searches or alerts writes its role into the owner's searches, which needs no new record. Consecutive withheld alerts give one notice, and neither it nor the position names a commit.

**Cost.** Such a position cannot reveal that a restore has reused its sequence number.

**Tests.** `AlertSimulationTest.withheldAlertsGiveOneNoticeThatNamesNoCommit`, and `runningEvaluatorFollowsTheOwnersLatestRole`, which uses the new method and so was not seen to fail.
