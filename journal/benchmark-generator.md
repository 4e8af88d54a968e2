# The customs generator

## Problem

Each of 33 sources, and each of their shards, must generate its own share of up to 3 billion
dossiers, and a checker must be able to recompute any dossier. Two costs stand out. A port keeps 1 to
25% of the ids but must look at all of them. And the ports and the treasury need sums over line items
that they do not hold.

## Choices

Times are thread CPU on a shared, loaded 32-core EPYC guest, four passes each; they vary by up to 2x
with the load.

- **Counter-based hashes instead of one random stream for each dossier.** With a stream, a field costs
  all the draws before it. Here each field has its own SplitMix64 sequence indexed by the id.
- **Port first, then carrier.** The first version sampled the carrier, then its port: two hashes and
  three table reads, 10.2 to 10.8 ns an id. Building the joint distribution once and sampling the port
  from its marginal gives the same distribution at 4.7 to 5.4 ns, or 15 s for 3 billion ids.
- **Usual ports by unassigned share.** The largest carrier has 16% of the traffic, so three ports drawn
  freely would each gain 2.6 points, and P30 has only 0.8%. Drawing by the share that a port still lacks
  keeps every port within 5% of Zipf(1.0), which a test checks.
- **An item's value and duty come from one hash**, with a quantile table for the log-normal factor and a
  duty rate that depends on the chapter only. A header with its sum takes about 0.6 us, the payments
  0.4 us, and a whole document as engine rows 5 to 6 us.
- **Bucketed Zipf.** An exact alias table for 10 million traders would take 80 MB in every node, and one
  for amendments over 3 billion ids could not be built. Buckets 0.1% wide need under 30,000 entries.

Where the workload leaves a value open, it follows the generator behind the first peer baselines
(sigma 0.8 for item counts, the value scales, uniform transport modes). The mean response at 3 million
dossiers is 81 KB over 1,000 searches, against 77 KB there.

## The resulting data set

A dossier is a pure function of the seed, its id and the dossier count. `cluster up --generate N` has
every node generate its own shard, and `docfed generate` writes the same data as JSON Lines.

| part | distribution |
|---|---|
| `dossier_id`, `lodged_at` | ids 1..N over 2017 to 2026, each time moved by up to 48 hours |
| `mrn` | 18 characters, unique, not ordered like the id |
| `port`, `carrier` | Zipf(1.0) over 30 ports; Zipf(1.1) over 5,000 carriers; half of a carrier's traffic goes to its three usual ports |
| other header fields | 4 transport modes; Zipf(1.0) over 200 countries; 94% RELEASED, 3% LODGED, 2% HELD, 1% SEIZED; `declared_value` is the sum of `item_value`; 40% have no container |
| parties | an importer, an exporter, and a broker for 60%; Zipf(0.9) over max(10,000, N/300) traders |
| line items | log-normal with mean 20; 0.1% of dossiers have 200 to 5,000; one in a million, and at least 3, have 500,000 |
| `hs_code` | Zipf(1.0) over 12,000 codes; a dossier's items come from 1 to 3 chapters |
| inspections | 8% of dossiers have 1 or 2; 3% fail, and 2% of carriers fail 10 times as often; 0.01% are FAILED and RADIOLOGICAL |
| payments | 1 to 3; the DUTY amount is the sum of `duty`; 5% exceed 10,000; 3% UNPAID, 8 times as likely after a failed inspection or in the last 90 days; 1% DISPUTED |
