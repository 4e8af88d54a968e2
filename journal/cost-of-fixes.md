# What the bug fixes cost

Each file in `bugs/` has the cost of its own fix in availability and format. This entry has the time of the main job. Nothing was tuned after a measurement.

```sh
benchmarks/run-cluster.sh --dossiers 3000000 --seed 7219 --cores 0-15 -- --rate 1500 --duration 20
```

The builds ran alternately, three times each, with new data and processes, each under its own driver. The 32-core AMD EPYC virtual machine ran nothing else, and waited at most 1 s for its host in a run. No run had a miss or a wrong answer, and each compared 1,000 answers in full. Times are in ms.

| build | search p50 | search p99 | CPU a search | amendment p50 | amendment p99 |
|---|---|---|---|---|---|
| 77807e3b | 2.28, 2.47, 2.45 | 6.59, 7.26, 7.22 | 2.67, 2.63, 2.63 | 6.06, 6.23, 6.23 | 12.5, 12.7, 13.1 |
| a7655d26 | 2.48, 2.47, 2.53 | 7.08, 8.63, 7.80 | 2.68, 2.67, 2.78 | 7.54, 7.64, 7.70 | 15.1, 16.0, 15.9 |

By the medians, a search takes 2% more CPU, most of it at the sources, and an amendment takes 1.4 ms longer. The likely causes are the restored block verification and the sync of an amendment's audit outcome, but they were not measured one by one. The second run of a7655d26 had a search p99.9 of 81 ms, against 10 to 11 ms in the other five. Its cause is unknown.
