# A transaction was tried in another order than it was applied

An independent tester found this before any release. A trigger kept a total under a `CHECK`. A transaction lowered one document's share and raised two others. Its documents were tried in the order in which their reads had finished, and committed in the order of their ids. The database then refused the committed change, and the source stopped writing.

The mediator had treated the documents like concurrent amendments, whose dry runs try only some orders. It now prepares and commits them in the request's order, and each database first tries its whole list in that order. A repeated attempt does so again after its prepares. That dry run also refuses two equal values of a unique column at once, where they had waited for each other until a timeout.

That was not enough with triggers. A source keeps its undecided changes in the order of their first attempts, and tries other amendments against that order. Those dry runs are also quadratic: 50 documents took 3.2 s, 200 timed out, and other amendments waited meanwhile. Such a source therefore refuses several documents. Lifting that needs an intent that holds a transaction's whole ordered list.

`TransactionTest` has the tester's case, which the tester's script showed before the fix.
