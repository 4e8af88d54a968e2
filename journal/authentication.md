# Tokens, and the cost of security

## Where accounts live

Mediators are stateless, and a token must work on all of them.

| Option | Verdict |
|---|---|
| Signed tokens that carry the role | Not built: revocation and policy changes need shared state anyway |
| A file on each mediator | Not built: copies drift apart, and a forgotten one keeps a revoked token alive |
| The commit log's replicated map, read for each request | Not built: a second quorum read in front of every search |
| That map, with a local copy | Chosen |

A request that finds the copy older than 1 s starts a refresh in the background, and one that finds it older than 3 s waits for it. So an idle mediator polls nothing, and revocation has a bound that also holds in a partition. An unknown token forces a read, shared among concurrent callers, so a new token works at once.

## What TLS, policies and auditing cost

The target is under 15% on the main job.

### First measurement

Two clusters of 300,000 dossiers shared 16 cores with each other and with unrelated work (load average 50 to 100). One had no TLS, no audit log and no policy. The other had mutual TLS between all nodes, TLS to clients, the audit log and a row filter that excludes nothing. A search made about 5.4 calls. CPU ms per search over all nodes, with the mediator's share in brackets:

| TLS provider | Runs | Plain | Secure | Cost |
|---|---|---|---|---|
| JDK | alternating, 1,000/s | 5.69 (1.84) | 7.65 (2.27) | +34% |
| JDK | alternating, 1,000/s | 4.84 (1.54) | 5.79 (1.81) | +20% |
| BoringSSL | simultaneous, 700/s | 5.97 (2.07) | 7.99 (2.55) | +34% |
| BoringSSL | simultaneous, 700/s, both starved of CPU | 5.74 (1.88) | 7.77 (2.14) | +35% |
| BoringSSL | simultaneous, 700/s | 5.02 (1.77) | 6.93 (2.28) | +38% |

- The policy's cost is below the noise: 6.81 without it and 6.74 with it, on the secure cluster. The audit log was not measured alone.
- BoringSSL (netty-tcnative) showed no gain in this noise, and was removed. That was wrong.

### Profiles

`benchmarks/run-cluster.sh --security on|off` on 1 million dossiers at 600 searches/s, on 6 cores of a machine at a load average of 35 to 120, after at least 100 s of warm-up.
async-profiler sampled five nodes for 45 s. The TLS columns are the CPU ms in the TLS provider and in Netty's handler, without system calls. Each row is one run.

| Run | CPU ms a search, all nodes | TLS in the mediator | in the tariff | in one port |
|---|--:|--:|--:|--:|
| on, the JDK's provider | 5.83 | 7,218 | 1,708 | 304 |
| on, BoringSSL | 5.01 | 5,494 | 1,551 | 138 |
| the same, one buffer for each write, no leak detection | 4.38 | 4,710 | 1,079 | 122 |
| off, with the code of the previous row | 4.32 | | | |
| a second pair, on | 4.94 | 5,018 | 1,197 | 169 |
| a second pair, off | 4.03 | | | |

- The two pairs give +1% and +23%, at load averages of 35 to 145, so **they do not settle whether the target is met**. The first two rows also lack the warm-up by `cluster up`.
- The profiles attribute 10 to 13% of all nodes' CPU to TLS and auditing, taking the sampled port for all 30. The policy adds at least 2%: no source accepts its `<>`, so the mediator fetches the field of each candidate.
- BoringSSL gains most in the 30 ports, whose JVMs compile little: the JDK's AES instructions are intrinsics of the optimizing compiler only.
- With the JDK's provider, Netty copies each record to the heap and back. With either, it encrypted 16 KiB into each new buffer and flushed every 64 KiB, until `TlsHandlers` turned that off.
- Netty's leak detector took 0.8% of the mediator. It is off in `docfed node`, with or without TLS.
- What remains is mostly AES-GCM itself: the fetch of a 500,000-item dossier each second sends 82 MB, more than the 600 searches together.
- The policy is a row filter only. The driver checks whole documents, so it cannot run under hidden fields, which only shorten the projection.

## Changes that widened access

| Fault | Options | Choice |
|---|---|---|
| A restore brought back revoked tokens, deleted users and looser policies | A restore counter in every account changes the stored format. A flag that the first mediator acts on races with the others. | `restore` edits the log's map before any node starts: it deletes the tokens and adds a marker key for each user. Confirming deletes the marker, so it cannot overwrite a concurrent policy change. |
| After a restore, a person who was limited or deleted since the backup is unknown, and got the provider's role | None can tell that person from others without a stored user. | All role claims are refused until they are confirmed. |
| A deleted user got the provider's role, without a policy | Refusing deletions under `role_claim` leaves no way to remove a user, and misses a claim that is configured later. | A permanent tombstone, written before the user is removed. |
| `user set NAME --role officer` removed the user's policy | Refusing it makes every role change repeat the policy. | An omitted part is kept. |
| A mediator without the commit log kept streaming to a user who may have been revoked | Cancelling after 3 s would end every export during a slow election. | It cancels once reading the accounts fails, which has a timeout of 30 s. |

`restore --all` also refuses to run beside a mediator, whose copy of the accounts would outlive it. Asking `/health` missed such a mediator, which answers too late without a commit log, so the check opens a TCP connection.

## Concurrent account changes

`user set` read the stored policy and wrote the whole user back, so a role change could undo another administrator's new row filter. A delayed copy of a write, which the log's client may resend, could do the same.

| Option | Outcome |
|---|---|
| One key for each field | Rejected: an administrator must have no policy, which spans the fields. |
| Compare the old value of each key | Rejected: a delayed copy applies again once the value has returned. |
| **One entry with all changes, conditional on the metadata version** | Chosen. The version only grows, so a rejection is permanent. The log keeps the update's id, so a resent copy is not taken for a conflict. Unrelated changes conflict too, and are retried. |

The map was also read key by key while entries were applied, so a reader could miss both a deleted user and the tombstone. It is now read again if the version changed meanwhile.
