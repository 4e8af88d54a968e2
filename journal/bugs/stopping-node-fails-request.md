# A stopping node failed a request with an internal error

Fixed.

**Found by** a run of the suite on a host that withheld CPU time: in `TransactionTest.concurrentTransfersKeepTheirSumThroughRestarts`, a client got `XX000`.

**How it showed.** The mediator logged "a node of south failed: RejectedExecutionException". The client should have got a retryable error, or the answer of another replica.

**Cause.** A call that a node had accepted reached an executor after the node had shut it down. Two services caught that exception themselves, two reported it as an overload, and the others not at all. A closed store or file failed a call in the same way.

**Fix.** The owner of a set of `Routes` closes it before anything that its handlers use. Closed routes answer new calls as unreachable, and so does a running call that then fails with an unexpected exception, `INTERNAL` or `OVERLOADED`. Source nodes, capture, view nodes and mediators do so. The two services' own handlers are deleted.

**Tests.** `StoppingNodeTest.everyMethodOfAClosedNodeFindsItUnreachable` failed without the fix. `TransportTest.callThatReachesAClosedExecutorFindsTheNodeUnreachable` forces the race, and needs the new method.

**Cost.** One volatile write and read for each call.
