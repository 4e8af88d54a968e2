#!/usr/bin/env bash
# Measures searches beside six concurrent creates, and then drops, of 500,000-item dossiers.
# Uses the ./docfed of the working directory, so it also measures another checkout. Needs curl and
# jq. See journal/large-commits.md.
#
#   benchmarks/large-writes.sh [DOSSIERS [RATE [PORT [BENCH_OPTION]...]]]
set -euo pipefail

dossier_count=${1:-300000} rate=${2:-500} port=${3:-7400}
bench_options=("${@:4}")
write_count=6 phase_seconds=20
first_id=$((dossier_count + 100000))
work_directory=$(mktemp -d)
data_directory=$work_directory/data

remove_cluster() {
  jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true
  ./docfed cluster down --data-dir "$data_directory" >/dev/null || true
  rm -rf "$work_directory"
}

call_api() {
  curl --silent --show-error -H "Authorization: Bearer $(cat "$data_directory/admin.token")" \
    "http://127.0.0.1:$port/v1/$1" "${@:2}"
}

# Each create has the line items of the data set's most valuable dossier. Its other values match no
# search of the mix, because the driver would take a dossier that it does not know for a wrong answer.
write_request_bodies() {
  local original_id id
  original_id=$(call_api query -d '{"sql": "SELECT dossier_id FROM dossiers ORDER BY declared_value DESC LIMIT 1"}' |
    jq '.rows[0].dossier_id')
  call_api "documents/dossiers/$original_id" |
    jq --compact-output 'del(.dossier_id) + {mrn: "LARGE", carrier: "LARGE", lodged_at: "2026-12-31T12:00:00Z", inspections: []}
      | .parties[].trader_id = "LARGE" | .payments[].status = "PAID"' >"$work_directory/document"
  for ((id = first_id; id < first_id + write_count; id++)); do
    {
      printf '{"amendment_id": "create-%s", "type": "dossiers", "id": %s, "create": ' "$id" "$id"
      cat "$work_directory/document"
      printf '}'
    } >"$work_directory/create-$id.json"
    printf '{"amendment_id": "drop-%s", "type": "dossiers", "id": %s, "drop": true}' "$id" "$id" \
      >"$work_directory/drop-$id.json"
  done
  sync "$work_directory"/*.json
}

# Sends the requests of one operation together, once the driver measures the run with that number.
send_writes() {
  local run_number=$1 operation=$2 id process_ids=()
  until (($(grep -c '^Sending' "$work_directory/bench.log") >= run_number)); do
    kill -0 "$driver_id"
    sleep 0.1
  done
  # Each run but the first begins with 3 s that are not measured.
  sleep 3
  for ((id = first_id; id < first_id + write_count; id++)); do
    call_api amendments -X POST --upload-file "$work_directory/$operation-$id.json" \
      --write-out " $operation in %{time_total} s\n" &
    process_ids+=($!)
  done
  for id in "${process_ids[@]}"; do
    wait "$id"
  done
}

trap remove_cluster EXIT
./docfed cluster up --config examples/customs/federation.yaml --data-dir "$data_directory" --port "$port" \
  --generate "$dossier_count" --seed "$RANDOM" >/dev/null
write_request_bodies

# The driver's own evaluation does not know the large dossiers, so it compares no sample in full.
: >"$work_directory/bench.log"
./docfed bench --data-dir "$data_directory" --rate "$rate,$rate,$rate,$rate" --warm-up 40 --duration "$phase_seconds" \
  --samples 0 --connections 1000 --json "$work_directory/report" "${bench_options[@]}" >"$work_directory/bench.log" 2>&1 &
driver_id=$!
send_writes 2 create
send_writes 4 drop
wait "$driver_id" || { cat "$work_directory/bench.log" && exit 1; }
grep "^miss" "$work_directory/bench.log" || true

jq --raw-output '
  [.runs[] | .warm.searches + {worst_second: ([.seconds[-'"$phase_seconds"':][].p99] | max)}] as $phases
  | (["before", "creates", "between", "drops"] | to_entries[] | $phases[.key] as $phase
      | "\(.value): p50 \($phase.p50) ms, p99 \($phase.p99) ms, worst second \($phase.worst_second) ms, misses \($phase.miss_count)"),
    "p99 ratio to the better quiet phase: \(([$phases[1, 3].p99] | max) / ([$phases[0, 2].p99] | min) * 100 | round / 100)"
' "$work_directory/report"
