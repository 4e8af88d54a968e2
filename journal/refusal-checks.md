# Checking refusals and reported outages

**Problem.** The history checker compared every answer with its model, but accepted any documented refusal at any time. A cluster that answered `NOT_FOUND` or `SOURCE_UNREACHABLE` without a cause passed. The fault test amended only as `admin`, whose token needs no commit log, and never sent two calls to one shard. Model testers found [a false `aborted`](bugs/resend-aborted-without-log.md) and [a failed chunk that was read as empty](bugs/failed-chunk-reads-as-empty.md) in these gaps.

## What the checker now requires

| response | requirement | violation |
|---|---|---|
| 400, 404 or 409 for an amendment | A version of the dossier that was current during the call causes that code. | `UNJUSTIFIED_REFUSAL` |
| `SOURCE_UNREACHABLE` for an amendment | It names a port, or a source that the amendment changes. | `UNJUSTIFIED_REFUSAL` |
| `aborted`, except with 429 | No earlier attempt has committed, and none that got 202 commits later. `COMMIT_LOG_UNAVAILABLE` used to be exempt. | `LOST_WRITE`, `ABORTED_WRITE_COMMITTED`, `INVALID_COMMIT` |
| A named source, or an unavailable commit log or audit log | It had an outage during the call. An outage of the commit log or of a mediator explains any source. | `FALSE_OUTAGE` |

The last check needs the list of outages, which only the injector of the faults has. `docfed verify` takes it as `--may-fail`, and skips the check without it. Polling `/v1/cluster` instead was not tried: it is the mediator's own opinion, and a second old. Timeouts, 429 and 202 are not checked, because load alone causes them.

## The new fault run

An officer's clients send 100 requests a second to sources with `max_bound_ids: 3`. The run resets 40 single connections to each source with `ss --kill`, then 80 to the commit log, kills one source, and cuts a mediator off from the log. It took 87 s on 4 cores. The two older runs are unchanged, and get all checks but the last.

On 2 cores at 200 requests a second, mediators stalled for seconds without a fault. So `OutageMonitor` probes every node, and counts a failed probe or a gap of 0.8 s as an outage too.

The run was repeated with each of the two bugs put back:

| bug | result |
|---|---|
| The false `aborted` | Missed at first: the clients soon all wait for the mediator that is cut off, and few resend. The run now resends a committed amendment to it, and reports `LOST_WRITE`. |
| The failed chunk | **Missed** in the one run with it. It needs one chunk to fail while another to the same shard succeeds, and a reset probably fails all of them together. `FailedCallDifferentialTest` fails single calls, and remains the test of this bug. |
