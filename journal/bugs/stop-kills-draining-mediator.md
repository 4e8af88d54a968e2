# `cluster stop` killed a mediator that was still draining

`operator/stop-kills-draining-mediator`

**Found by** a model that compared the manual's promises with each other.

**How it showed.** A mediator keeps serving for `drain_grace_ms` after SIGTERM, and then waits 30 s for running requests. `cluster stop`, `restart` and `down` killed it after 20 s, and systemd after 30 s. With `drain_grace_ms: 26000`, its connections broke while the load balancer could still send requests.

**Cause.** `NodeProcesses` had one fixed timeout for all roles.

**Fix.** It adds the mediator's longest drain, which `ClientServer` computes from the same settings. The systemd unit waits 120 s.

**Test.** `MediatorStopTest`, which was seen to fail without the fix.

**Cost.** With the default settings, a mediator that hangs is killed after 64 s instead of 20 s.
