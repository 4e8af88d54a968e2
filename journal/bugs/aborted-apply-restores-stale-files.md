# An aborted `cluster apply` overwrote the files of a concurrent one

Fixed.

**Found by** a model tester of faults.

**How it showed.** Two commands overlapped in one directory. The one that lost restored the earlier files, so the winner's source did not start after a restart, and the next plan removed it.

**Cause.** Nothing kept two commands from writing the same files, and from stopping each other's nodes.

**Fix.** A change locks its directory, and a second one is refused before it writes anything.

**Test.** `ClusterEditTest.refusesAnApplyWhileAnotherRunsInItsDirectory`.
