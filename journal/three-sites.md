# Three sites on real machines

## The question

On a small cluster in three sites, 10 ms apart: do power loss, a destroyed machine and a lost site lose nothing, and how long does repair take?

One machine cannot answer it. A killed process keeps its unsynced writes in the page cache, and network namespaces share one disk and one clock. The smallest cluster that can has, in each site, one machine for the log, a mediator and a view, two for sources and a spare.

## Method

Commit 2152ca76, on 12 virtual machines with 4 cores and a driver with 6, in the site east. The round trip was 10 ms between sites, and TLS was on. The plan had 75 nodes, two replicas of each source, three of the views, and `repair: {timeout: 30s}` instead of the default 5 minutes. It held 3 million dossiers. The machines were held for 18 minutes, 15 core-hours in all. Each figure is from one run, and the steps ran in this order on the same cluster.

| Step | Traffic | Result |
|---|---|---|
| No fault | `docfed bench --least-busy`, 1,500/s | After 50 s: p50 37 ms and p99 108 ms for 30 s, and no miss. Amendments: 96 and 307 ms |
| A machine with 12 replicas, the tariff's among them, is destroyed | the same, for 170 s | None of 255,536 searches and 25,678 amendments missed, and 200 answers equalled the reference. The worst second had a p99 of 635 ms. All replicas were replaced 63 to 76 s after the fault |
| Power loss, which drops unsynced writes: one machine, then the site west, then all machines | `docfed verify`, 170 s | 38,831 operations and 5,425 commits, no violation. All nodes were ready 56 s after the machines' last start |
| The site north is destroyed: 32 nodes, a member of the log, a mediator and the controller | `docfed verify` on the other two mediators, 190 s | 53,475 operations and 9,082 commits, no violation, and no request failed for a fault. All nodes were replaced within 236 s |

The count and the sum of `declared_value` of the generated dossiers were the same before the power losses, after them, and after the loss of the site.

## What the run showed besides

- **The cold cluster refused 32% of its first 50 s of searches** with 429, all in the first 36 s. Each mediator shared 4 cores with a view node and a member of the log, and those machines were still 70 to 88% busy once warm. `cluster warm-up` had run, but it exercises neither TLS with 4,000 connections nor this rate.
- The site's repair was bound by `max_copies: 4` and by the start of JVMs, not by the data: about five replicas finished every 14 s, and most held under 100 MB.
- A timeout of 30 s is too short for a machine that restarts 12 JVMs on 4 cores. After the power losses, the controller replaced replicas that were about to return. Nothing was lost, and the default avoids it.
- `cluster hosts` printed `unpackaged build` as every machine's release, because only the command line's jar had a version. Every jar now has.
