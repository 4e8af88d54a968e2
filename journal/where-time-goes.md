# Where the time goes at 3 billion dossiers

## The question

[The model](scale-model.md) reproduces the CPU of a search at full size, but its p99 is a third of the real one. Which waits make up the other 60 ms: links, disks, hosts that withhold CPU, or the slowest of many shards? One machine has none of those, so only the full size can say.

## Method

- Each answer's `stats.waits_ms` has the time that its query waited for each cause. `docfed bench --trace` records that beside the client's latency, and `docfed bench breakdown` averages it for the typical and the slowest searches.
- Each machine records its CPU, disk and network counters once a second. `benchmarks/hosts/summarize.py` divides its cores' time, and takes the time of its last segment as the end of its part in a load or a build.
