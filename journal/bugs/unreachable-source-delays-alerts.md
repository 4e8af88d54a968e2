# One unreachable source delays the alerts of all users

Fixed in part. It was a known limit.

**Cause.** The evaluator has one position, and read the fields of all searches for every changed document.

**Fix.** It reads only the fields of the searches that a batch's changes can affect.

**Remains.** A create, or a change of a field that such a search also reads, still holds all alerts back until the source returns. None is lost. Resynchronizing those searches instead would trade their exact alerts for the others' latency. The full fix is a position for each owner, with a second cursor that catches up. It also needs a rule for when a mediator that alone cannot reach the source gives up the lease. It has not been tried.

**Test.** `AlertLimitsTest.sourceOfAnUnaffectedSearchNeedNotBeReachable`.
