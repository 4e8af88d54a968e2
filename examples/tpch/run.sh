#!/usr/bin/env bash
# Starts the TPC-H federation, loads it, checks and times queries 1, 4, 6 and 12, and stops it.
#   examples/tpch/run.sh [SCALE_FACTOR [DATA_DIRECTORY [PORT]]]
# A data directory from an earlier run is reused.
set -euo pipefail

example_directory=$(dirname "$(readlink -f "$0")")
scale_factor=${1:-0.01}
data_directory=${2:-data/tpch-$scale_factor}
port=${3:-7400}
docfed=$example_directory/../../docfed
[[ -x "$docfed" ]] || docfed=$example_directory/../../bin/docfed

# Builds first, so that the two commands of the pipeline do not both build.
"$docfed" --version
cluster_up_command=("$docfed" cluster up --config "$example_directory/federation.yaml" --data-dir "$data_directory" --port "$port")
if [[ -e "$data_directory/cluster.yaml" ]]; then
  "${cluster_up_command[@]}"
else
  "$docfed" tpch generate --scale-factor "$scale_factor" | "${cluster_up_command[@]}" --import -
fi
trap '"$docfed" cluster down --data-dir "$data_directory"' EXIT
"$docfed" tpch run --scale-factor "$scale_factor" --data-dir "$data_directory"
