# What the bug fixes cost

Each file in `bugs/` has the cost of its own fix in availability and format. This entry has the time of the main job. Nothing was tuned after a measurement.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 7219 --cores 0-15 -- --rate 1500 --duration 20
```

The builds ran alternately, three times each, with new data and processes, each under its own driver. The 32-core AMD EPYC virtual machine ran nothing else, and waited at most 6 s for its host in a run of 77807e3b, and 1 s in the others. No run had a miss or a wrong answer, and each compared 1,000 answers in full. Times are in ms.

| build | search p50 | search p99 | CPU a search | amendment p50 | amendment p99 |
|---|---|---|---|---|---|
| 77807e3b | 2.63, 2.37, 2.64 | 7.89, 7.12, 7.72 | 2.77, 2.55, 2.80 | 6.70, 6.04, 6.53 | 13.9, 12.8, 14.0 |
| c923f961 | 2.47, 2.41, 2.62 | 7.50, 8.62, 7.92 | 2.76, 2.64, 2.88 | 7.58, 7.24, 7.95 | 16.0, 15.7, 17.2 |

A search's median time and CPU are within the range of the earlier build. An amendment takes 1.1 ms longer. The likely cause is the sync of its audit outcome, which was not measured alone. The second run of c923f961 had a search p99.9 of 84 ms, from one slow second, against 10 to 12 ms in the other five. One of three runs of a7655d26 had 81 ms, and none of six of 77807e3b exceeded 12 ms, so a fix may be the cause. It was not found.
