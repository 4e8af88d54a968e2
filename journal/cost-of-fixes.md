# What the bug fixes cost

Each file in `bugs/` has the cost of its own fix in availability and format. This entry has the time of the main job. Nothing was tuned after a measurement.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 7219 --cores 0-15 -- --rate 1500 --duration 20
```

The builds ran alternately, three times each, with new data and processes, each under its own driver. The 32-core AMD EPYC virtual machine ran nothing else, and waited at most 1 s for its host in a run. No run had a miss or a wrong answer, and each compared 1,000 answers in full. Times are in ms.

| build | search p50 | search p99 | CPU a search | amendment p50 | amendment p99 |
|---|---|---|---|---|---|
| 77807e3b | 2.53, 2.52, 2.47 | 7.26, 7.34, 7.43 | 2.66, 2.71, 2.72 | 6.41, 6.45, 6.25 | 13.1, 13.5, 13.0 |
| c8e00b54 | 2.50, 2.53, 2.67 | 7.35, 7.50, 8.14 | 2.74, 2.79, 2.95 | 7.59, 7.75, 8.15 | 15.8, 16.6, 16.3 |

By the medians, a search takes 3% more CPU, most of it at the sources, and an amendment takes 1.3 ms longer. The likely causes are the restored block verification and the sync of an amendment's audit outcome, but they were not measured one by one.
