#!/usr/bin/env bash
# One machine's part in a step of run.sh.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: step.sh SETTINGS_FILE STEP [ARGUMENT]...

SETTINGS_FILE assigns docfed (the launcher), plan_directory, data_directory, result_directory,
dossier_count, seed and driver_count.

  start HOST                          start the nodes that the plan has for HOST
  stop                                stop them
  load                                generate the data at the sources
  wait-for-views                      wait until all views are built
  drive NAME INDEX RATE SECONDS ...   run driver INDEX with its share of RATE searches a second. Further
                                      arguments go to docfed bench. Driver 0 only fetches large dossiers,
                                      and driver 1 also sends all amendments
  sample NAME DELAY SECONDS           print this machine's use of CPU and disk over a period
  time-example                        time the example query without views
USAGE
}

(($# >= 2)) || { print_usage >&2 && exit 2; }
docfed='' plan_directory='' data_directory='' result_directory='' dossier_count='' seed='' driver_count=''
# shellcheck source=/dev/null
source "$1"
client_directory=$plan_directory/client
ulimit -n "$(ulimit -Hn)"
mkdir -p "$result_directory"

start_nodes() {
  if [[ ! -e $data_directory/cluster.yaml ]]; then
    mkdir -p "$data_directory"
    cp -R "$plan_directory/hosts/$1/." "$data_directory"
  fi
  "$docfed" cluster start --data-dir "$data_directory"
}

load_data() {
  "$docfed" cluster status --data-dir "$client_directory" --wait >/dev/null
  "$docfed" import --data-dir "$client_directory" --generate "$dossier_count" --seed "$seed"
}

calculate() {
  awk "BEGIN { print $1 }"
}

run_driver() {
  local name=$1 index=$2 rate=$3 duration_seconds=$4 search_driver_count=$((driver_count - 1)) options
  if ((index == 0)); then
    options=(--rate 0.2 --connections 20 --huge-rate 1 --amendment-rate 0)
  else
    # Amendments get a tenth of their driver's connections, so that driver has 1,500 of the 4,000.
    options=(--rate "$(calculate "$rate / $search_driver_count")" --huge-rate 0 "${@:5}")
    if ((index == 1)); then
      options+=(--connections 1500 --amendment-rate "$(calculate "$rate / 10")")
    else
      options+=(--connections $((2500 / (search_driver_count - 1))) --amendment-rate 0)
    fi
  fi
  "$docfed" bench --data-dir "$client_directory" --dossiers "$dossier_count" --seed "$seed" --samples 0 \
    --journal "$plan_directory/bench-journal.jsonl" --warm-up "${WARM_UP_SECONDS:-30}" --duration "$duration_seconds" \
    --json "$result_directory/$name.$index.json" "${options[@]}" >"$result_directory/$name.$index.txt" 2>&1
}

# Prints the clock ticks of docfed's processes, of the busy and of the stolen time, and the disk reads.
read_counters() {
  local pid_file process_ticks=0
  for pid_file in "$data_directory"/run/*.pid; do
    ((process_ticks += $(awk '{ print $14 + $15 }' "/proc/$(head -n 1 "$pid_file")/stat"))) || true
  done
  echo "$process_ticks" "$(awk '/^cpu / { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat)" \
    "$(awk '$3 ~ /^([sv]d[a-z]+|nvme[0-9]+n[0-9]+)$/ { total += $4 } END { print total + 0 }' /proc/diskstats)"
}

sample_machine() {
  local name=$1 duration_seconds=$3 before after
  sleep "$2"
  before=$(read_counters)
  sleep "$duration_seconds"
  after=$(read_counters)
  awk -v seconds="$duration_seconds" -v ticks="$(($(getconf CLK_TCK) * duration_seconds))" -v cores="$(nproc)" \
    -v size="$(du -sm "$data_directory" | cut -f 1)" -v nodes="$(cd "$data_directory/nodes" && echo *)" '{
      printf "cores %d process_cores %.3f busy_cores %.3f stolen_cores %.3f disk_reads_per_second %d data_mib %d nodes %s\n",
        cores, ($5 - $1) / ticks, ($6 - $2) / ticks, ($7 - $3) / ticks, ($8 - $4) / seconds, size, nodes
    }' <<<"$before $after" | tee "$result_directory/$name.machine.txt"
}

# Asks for the carriers of rank 1, 2, 4, ... 4096 three times, and prints each answer's time.
time_example() {
  local rank carrier address scheme=http options=()
  address=$(sed -nE '/role: mediator/{s/.* http: "([^"]+)".*/\1/p;q}' "$client_directory/cluster.yaml")
  [[ ! -e $client_directory/authority.pem ]] || scheme=https options=(--cacert "$client_directory/authority.pem")
  for rank in {0..38}; do
    carrier=$(printf 'C%04d' $(((1 << rank % 13) + rank / 13)))
    curl --silent --show-error --compressed --output /dev/null "${options[@]}" "$scheme://$address/v1/query" \
      --header @<(echo "Authorization: Bearer $(<"$client_directory/admin.token")") \
      --write-out "$carrier status %{http_code} seconds %{time_total}\n" --json @- <<JSON
{"sql": "SELECT * FROM dossiers d WHERE carrier = '$carrier' AND EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED') AND EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID' AND p.tax_type = 'DUTY' AND p.amount > 10000) ORDER BY dossier_id DESC LIMIT 50",
 "max_collection_size": 500, "use_views": false}
JSON
  done | tee "$result_directory/example.txt"
}

case $2 in
  start) start_nodes "$3" ;;
  stop) "$docfed" cluster down --data-dir "$data_directory" ;;
  load) load_data 2>&1 | tee "$result_directory/load.txt" ;;
  wait-for-views) "$docfed" view list --data-dir "$client_directory" --wait 2>&1 | tee "$result_directory/views.txt" ;;
  drive) run_driver "${@:3}" ;;
  sample) sample_machine "${@:3}" ;;
  time-example) time_example ;;
  *) echo "Unknown step: $2" >&2 && print_usage >&2 && exit 2 ;;
esac
