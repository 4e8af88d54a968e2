#!/usr/bin/env bash
# One machine's part in a step of run.sh.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: step.sh SETTINGS_FILE STEP [ARGUMENT]...

SETTINGS_FILE assigns docfed (the launcher), plan_directory, data_directory, result_directory,
dossier_count, seed and driver_count. It may assign network_device, by default that of the default route.

  start HOST                          start the nodes that the plan has for HOST
  stop                                stop them
  load                                generate the data at the sources
  wait-for-views                      wait until all views are built
  drive NAME INDEX RATE SECONDS ...   run driver INDEX with its share of RATE searches a second. Further
                                      arguments go to docfed bench. Driver 0 only fetches large dossiers,
                                      and driver 1 also sends all amendments
  record                              record this machine's use of CPU, disk and network until the step stop
  report START END INTERVAL [finish]  print that record between two epoch seconds, for summarize.py. With
                                      finish, also when the machine wrote its last segment
  time-example                        time the example query without views
USAGE
}

(($# >= 2)) || { print_usage >&2 && exit 2; }
docfed='' plan_directory='' data_directory='' result_directory='' dossier_count='' seed='' driver_count=''
network_device=''
readonly COUNTER_NAMES='time process busy stolen iowait idle read written received sent'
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
    --json "$result_directory/$name.$index.json" --trace "$result_directory/$name.$index.trace" \
    "${options[@]}" >"$result_directory/$name.$index.txt" 2>&1
}

# Prints the counters that COUNTER_NAMES lists. CPU times are clock ticks, and the others are bytes.
read_counters() {
  local pid_file pid stat_files=()
  for pid_file in "$data_directory"/run/*.pid; do
    if read -r pid 2>/dev/null <"$pid_file" && [[ -e /proc/$pid/stat ]]; then
      stat_files+=("/proc/$pid/stat")
    fi
  done
  awk -v time="$EPOCHREALTIME" -v device="$network_device:" '
    FILENAME ~ /[0-9]\/stat/ { process += $14 + $15 }
    $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; stolen = $9; iowait = $6; idle = $5 }
    FILENAME ~ /diskstats/ && $3 ~ /^([sv]d[a-z]+|nvme[0-9]+n[0-9]+)$/ { read += $6; written += $10 }
    $1 == device { received = $2; sent = $10 }
    END {
      printf "%.2f %.0f %.0f %.0f %.0f %.0f %.0f %.0f %.0f %.0f\n",
        time, process, busy, stolen, iowait, idle, read * 512, written * 512, received, sent
    }' /proc/stat /proc/diskstats /proc/net/dev "${stat_files[@]}"
}

start_recording() {
  stop_recording
  network_device=${network_device:-$(awk '$2 == "00000000" { print $1; exit }' /proc/net/route)}
  while sleep 1; do read_counters || true; done >>"$result_directory/counters.txt" 2>/dev/null </dev/null &
  echo $! >"$result_directory/recorder.pid"
}

stop_recording() {
  [[ ! -e $result_directory/recorder.pid ]] || kill "$(<"$result_directory/recorder.pid")" 2>/dev/null || true
  rm -f "$result_directory/recorder.pid"
}

# A machine has finished a load or a build when it has written its last segment.
report_counters() {
  local start_time=$1 end_time=$2 interval_seconds=$3 finish_time='' role=driver data_mib=0
  if [[ -e $data_directory/nodes ]]; then
    role=$(find "$data_directory/nodes" -mindepth 1 -maxdepth 1 -printf '%f\n' | sed -E 's/[-.][a-z]?[0-9]+//g' | sort -u | paste -sd+)
    data_mib=$(du -smL "$data_directory/nodes" 2>/dev/null | cut -f 1) || true
    [[ ${4:-} != finish ]] ||
      finish_time=$(find -L "$data_directory/nodes" -name '*.segment' -newermt "@$start_time" ! -newermt "@$end_time" -printf '%T@\n' | sort -n | tail -n 1)
  fi
  echo "$role $(nproc) $data_mib ${finish_time:-0}"
  echo "$COUNTER_NAMES"
  awk -v start="$start_time" -v end="$end_time" -v interval="$interval_seconds" \
    '$1 >= start && $1 <= end && count++ % interval == 0' "$result_directory/counters.txt"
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
  stop)
    stop_recording
    [[ ! -e $data_directory ]] || "$docfed" cluster down --data-dir "$data_directory"
    ;;
  load) load_data 2>&1 | tee "$result_directory/load.txt" ;;
  wait-for-views) "$docfed" view list --data-dir "$client_directory" --wait 2>&1 | tee "$result_directory/views.txt" ;;
  drive) run_driver "${@:3}" ;;
  record) start_recording ;;
  report) report_counters "${@:3}" ;;
  time-example) time_example ;;
  *) echo "Unknown step: $2" >&2 && print_usage >&2 && exit 2 ;;
esac
