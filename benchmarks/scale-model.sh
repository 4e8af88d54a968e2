#!/usr/bin/env bash
# Runs the benchmark on one machine with the fan-out, page sizes and round trips of 3 billion dossiers.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: benchmarks/scale-model.sh [OPTION]... [OPTION OF run-cluster.sh]... [-- ARGUMENTS OF docfed bench]...

The defaults need 32 cores, 128 GiB of memory and 40 GB of disk. docs/scaling.md describes the model.

  --dossiers N        $dossier_count
  --tariff-ranges N   $range_count, of $shards_per_range shards each
  --view-nodes N      $view_node_count
USAGE
}

root=$(dirname "$(dirname "$(readlink -f "$0")")")
full_dossier_count=3000000000 full_slice_size=4194304 shards_per_range=4 round_trip_ms=2.5
dossier_count=30000000 range_count=22 view_node_count=30
while (($#)); do
  case $1 in
    --dossiers) dossier_count=$2 ;;
    --tariff-ranges) range_count=$2 ;;
    --view-nodes) view_node_count=$2 ;;
    --help) print_usage && exit ;;
    *) break ;;
  esac
  shift 2
done
scale=$((full_dossier_count / dossier_count))

ranges="{shards: $shards_per_range}"
for ((index = 1; index < range_count; index++)); do
  ranges+=", {from: $((dossier_count * index / range_count / 256 * 256)), shards: $shards_per_range}"
done
federation_file=$(mktemp --suffix .yaml)
trap 'rm -f "$federation_file"' EXIT
sed "/^  tariff:/a\\    shards: [$ranges]" "$root/examples/customs/federation.yaml" >"$federation_file"

# Each -- starts a run, and every run gets the model's options.
model_options=(--match-factor "$scale" --compression zstd)
arguments=()
[[ " $* " == *" -- "* ]] || set -- "$@" -- --rate 300 --warm-up 120
for argument in "$@"; do
  arguments+=("$argument")
  [[ $argument != -- ]] || arguments+=("${model_options[@]}")
done

export DOCFED_NODE_DELAY_MS=$round_trip_ms
export DOCFED_NODE_JAVA_OPTIONS="-Ddocfed.rpc.compression=on -Ddocfed.view.slice_documents=$((full_slice_size / scale)) ${DOCFED_NODE_JAVA_OPTIONS:-}"
"$root/benchmarks/run-cluster.sh" --dossiers "$dossier_count" --config "$federation_file" \
  --mediators 2 --view-nodes "$view_node_count" "${arguments[@]}"
