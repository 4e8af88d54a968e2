# A move of any other node restarted a live source's load

**Found by** a model tester of mirrors.

**How it showed.** Adding a view's replica discarded a running resynchronization, and ended every streaming session.

**Cause.** The node kept capture running under such a version, but the lease sent the version of its acquisition, which the log then refused.

**Fix.** After a refusal the lease reads the head, and repeats the request under a later version. The log's client reveals one only if the node has adopted it without restarting capture.

**Test.** `LiveReplicaChangeTest.versionsThatKeepTheFederationLeaveTheMirrorsFresh` requires the same lease afterwards.
