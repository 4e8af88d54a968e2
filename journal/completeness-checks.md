# Finding missing rows at any size

## Problem

The benchmark's only check for missing rows evaluated each sampled search over the generator. A search with a rare
carrier scans every id, so the one run on 3 billion dossiers compared no answer. That evaluation also needs all
amendments, which only one of several drivers knows.

## Options

| option | finds | limit |
|---|---|---|
| Evaluate ordinary searches over a bounded id range | an omission in that range | A rare filter has no match in the range, so the check passes without testing anything. Not built |
| Repeat a search with `"use_views": false` at its snapshot | any difference between views and sources | Both paths share the planner and the stores. Snapshots last 10 minutes, so only a run's last 5 are sampled |
| Derive a search from a dossier that must match | an omission on either path | The parameters are not those of the traffic, so these searches stay out of the percentiles |

The last two were built, since each covers the other's limit. A probe also evaluates 20,000 ids on each side of its
witness, where the first option is not vacuous. It needs no amendment history: an absent dossier is read at the answer's
snapshot, and the filter is evaluated on what comes back.

## What failed

Witnesses were first drawn from the very newest ids, so that few matches would precede them. Amendments are Zipf from
the newest, so in a test with one amendment for each dossier, only 1 of 6 `never_inspected` probes still had a matching
witness. Witnesses are now at least 1,000 ids old, and a probe tries up to 30.

## Results

On a shared machine, with 300,000 dossiers and no faults, all 400 probes and 400 comparisons of two drivers were
decided. Under 40 faults, 1,630 of 1,800 probes were. `CompletenessCheckTest` removes the first row of the answers of
each of the 20 kinds of search, and the probes report it for each kind.
