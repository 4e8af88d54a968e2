# The test suite's time

## Problem

CI took 26 to 31 minutes on 32 cores. In a run of 26, the module tests summed to 1,165 s and the system tests to 3,100 s. The system tests began after 12 minutes, because Maven starts a module only when its dependencies have passed their tests, and then ran in four JVMs.

## Options

| Option | Result |
|---|---|
| More JVMs in each module, in one Maven run | Not timed. The chain of dependent modules still precedes the system tests, by about 5 minutes |
| One module that runs all test classes from their jars | Rejected: tests use their module's directory and class path |
| `surefire:test` alone, after a build | Rejected: Maven 3.8 resolves a sibling module only if a life cycle phase ran in the same process |
| One build, then two Maven processes that compile nothing: modules in 2 JVMs each, system tests in 10 | Chosen. 13 min 51 s, beside other builds at a load average of 50 to 90 |

The first such run failed with "address already in use": module tests drew random ports from the range that system tests reserve. Every test process now reserves a block of its own by a file lock.

Longest-first ordering was not built. Surefire keeps those times in a file that each run rewrites.

`./docfed test --quick` selects by package, so that a new test needs no tag. Its first selection had not ended after 14 minutes on 4 contended cores, with a load average of 100 to 240 on a machine of 32. One run of each further step, on the same cores:

| Step | Wall | CPU |
|---|--:|--:|
| Without the simulations, the servers' tests, the damage sweeps and the benchmark's, including compilation | 306 s | 474 s |
| Also without two command tests, with only the first JIT tier, and already compiled | 238 s | 259 s |
| Three JVMs for each module, because the modules form a chain | 176 s | 338 s |


With about 60,000 more lines of code and tests, two runs took 14 min 44 s and 13 min 46 s, the second with almost nothing beside it. In that one, the first compressed call of `TransportTest` got no answer for 1.2 s. The likely cause, not confirmed, is that zstd's native library was extracted on an event loop while ten clusters started on the same disk. With compression forced on, a transport now loads it at its creation. With `auto`, the first connection from another machine still loads it on an event loop.

## Intermittent failures

One run of the whole suite beside other builds and clusters, at a load average of 110 to 175, took 28 minutes, and only `LiveStreamTest` failed. No seed or limit changed. The only changed workload is that of `RandomHistoryTest`, whose ids are no longer interleaved.

| Test | Cause | Forced by | Change |
|---|---|---|---|
| `TransactionTest`, `XX000` | [The product](bugs/stopping-node-fails-request.md) | A call that is held across the close | In the product |
| `ProcessFaultTest`, no leader | [The product](bugs/starved-leader-steps-down.md) | 16 busy loops on the test's one core | In the product |
| `ImportHistoryTest`, "no slice was built again" | The test listed the slices while the empty cluster's layout was still in use | Reading the layout every 8 s instead of every second: it failed, and passes after the change | It waits until both view nodes hold a share. [A second cause](bugs/kill-rebuilds-view-slice.md) was in the product |
| `ViewQueryTest`, 1 call instead of 2 | The query's first look at the outdated bounds started their background read, which ended before its second look. The commit had invalidated them | A pause of 300 ms after that start: it failed, and passes after the change | The test holds the background read back |
| MySQL's `RandomHistoryTest`, lock wait timeout | One thread drove three transactions on interleaved ids, and one waited for another's gap lock | 25 seeds with a lock timeout of 1 s: 1 failed on MySQL and 3 on MariaDB, and none after the change | Each session's ids lie between two permanent rows |
| MongoDB's `LiveStreamTest`, error 388 | The server refused the test's own write of 16 MB as too large for a cache of 256 MB | Not forced. Seen once, at a load average of 150 | The test server's cache is 1 GB |
| `RollingRestartTest` and `LogMemberEditTest`, "did not answer before the deadline" | `cluster status`, a new process, gave each node 2 s including the connection, and then called a ready node `recovering` | Not forced. Seen at a load average of 190 | It waits 5 s. The second test asserts on the status that it waited for, and not on another |
| `AdoptionTest`, "No value present" | The wait for a node's state threw while the mediator did not list that node yet | Not forced. Seen once | The wait continues |
