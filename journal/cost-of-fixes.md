# What the bug fixes cost

Each file in `bugs/` has the cost of its own fix in availability and format. This entry has the time of the main job. Nothing was tuned after a measurement.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 7219 --cores 0-15 -- --rate 1500 --duration 20
```

The builds ran alternately, three times each, with new data and processes, each under its own driver. The 32-core AMD EPYC virtual machine ran nothing else, and waited at most 1.4 s for its host in a run. No run had a miss or a wrong answer, and each compared 1,000 answers in full. Times are in ms.

| build | search p50 | search p99 | CPU a search | amendment p50 | amendment p99 |
|---|---|---|---|---|---|
| 77807e3b | 2.45, 2.80, 2.67 | 7.67, 8.35, 7.96 | 2.61, 3.01, 2.87 | 6.04, 7.21, 6.76 | 12.7, 15.3, 14.3 |
| 1a182ce6 | 2.41, 2.92, 2.64 | 6.98, 8.61, 7.96 | 2.67, 3.22, 2.89 | 7.30, 8.83, 8.10 | 14.8, 16.5, 16.2 |

In the median run, a search's time and CPU are within the range of the earlier build. An amendment takes 1.3 ms longer. The likely cause is the sync of its audit outcome, which was not measured alone.

The search p99.9 was 10 to 13 ms in all six runs. In two earlier comparisons, one of three runs of c923f961 had 84 ms, from one slow second, and one of three of a7655d26 had 81 ms. None of nine runs of 77807e3b exceeded 14 ms, so a fix may be the cause. It was not found.
