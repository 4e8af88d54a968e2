#!/usr/bin/env bash
# Measures searches beside six concurrent creates, and then drops, of 500,000-item dossiers.
# Uses the ./docfed of the working directory, so it also measures another checkout. Needs curl and
# jq. See docs/amendments.md.
#
#   benchmarks/large-writes.sh [DOSSIERS [RATE [PORT [BENCH_OPTION]...]]]
set -euo pipefail

dossier_count=${1:-300000} rate=${2:-500} port=${3:-7400}
bench_options=("${@:4}")
write_count=6 phase_seconds=20 warm_up_seconds=3
first_id=$((dossier_count + 100000))
work_directory=$(mktemp -d)
data_directory=$work_directory/data

remove_cluster() {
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

# Runs the searches of one phase. If an operation is given, sends its requests once they are measured.
run_phase() {
  local name=$1 operation=${2:-} id process_ids=()
  # The driver's own evaluation does not know the large dossiers, so it compares no sample.
  ./docfed bench --data-dir "$data_directory" --rate "$rate" --warm-up "$warm_up_seconds" --duration "$phase_seconds" \
    --samples 0 --connections 1000 --json "$work_directory/$name.report" "${bench_options[@]}" \
    >"$work_directory/$name.log" 2>&1 &
  process_ids+=($!)
  if [[ -n $operation ]]; then
    sleep $((warm_up_seconds + 3))
    for ((id = first_id; id < first_id + write_count; id++)); do
      call_api amendments --fail-with-body -X POST --upload-file "$work_directory/$operation-$id.json" \
        --write-out " $operation in %{time_total} s\n" &
      process_ids+=($!)
    done
  fi
  for id in "${process_ids[@]}"; do
    wait "$id" || { echo "A process of phase $name failed:" && tail -n 5 "$work_directory/$name.log"; }
  done
}

trap remove_cluster EXIT
./docfed cluster up --config examples/customs/federation.yaml --data-dir "$data_directory" --port "$port" \
  --generate "$dossier_count" --seed "$RANDOM" >/dev/null
write_request_bodies
./docfed bench --data-dir "$data_directory" --rate "$rate" --warm-up 40 --duration 1 --samples 0 \
  --connections 1000 "${bench_options[@]}" >/dev/null
run_phase before
run_phase creates create
run_phase between
run_phase drops drop

jq --null-input --raw-output '
  [inputs | .runs[0] | .warm.searches + {worst_second: ([.seconds[3:][].p99] | max), wrong_count}] as $phases
  | (["before", "creates", "between", "drops"] | to_entries[] | $phases[.key] as $phase
      | "\(.value): p50 \($phase.p50) ms, p99 \($phase.p99) ms, worst second p99 \($phase.worst_second) ms, misses \($phase.miss_count), wrong \($phase.wrong_count)"),
    "p99 ratio to the quiet phases: \(([$phases[1, 3].p99] | max) / (($phases[0].p99 + $phases[2].p99) / 2) * 100 | round / 100)"
' "$work_directory"/{before,creates,between,drops}.report
