#!/usr/bin/env bash
# Runs the customs benchmark on many machines, and writes each result as soon as it exists.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: benchmarks/hosts/run.sh --hosts FILE --drivers LIST --dossiers N --output DIR [OPTION]... [STEP]...

  --hosts FILE            the machines, as for docfed cluster plan
  --drivers LIST          at least three further machines, separated by commas, that send the traffic
  --dossiers N            the size of the data set
  --output DIR            for the plan and the results. A later invocation continues with the same cluster
  --seed S                $seed
  --rate R                $rate searches a second
  --duration S            $duration_seconds seconds of the main run; the other runs take a tenth, and at least 10
  --plan-options TEXT     further options of docfed cluster plan, such as "--replicas 1 --no-tls"
  --remote-directory DIR  $remote_directory; each machine keeps its files in a subdirectory with its name
  --remote-shell COMMAND  $remote_shell; called with a host and a command line

The steps, by default all in this order:

  install       plan the cluster, and copy docfed and the plan to every machine
  load          start the nodes, generate the data, and wait for the views
  main          the mix with amendments and large fetches, with probes and cross-checks for missing rows
  uncompressed  the same traffic without compressed responses
  example       the example query without views, on the idle cluster
  rates         1.5, 2.25 and 3.4 times the rate
  stop          stop the nodes, and keep their data

Every machine needs Linux, Java 25 and a login without a password. The first driver also needs curl, and this machine Python 3.
Each step ends with a table of where the machines' time went.
USAGE
}

root=$(dirname "$(dirname "$(dirname "$(readlink -f "$0")")")")
hosts_file='' drivers=() dossier_count='' output_directory='' plan_options=() steps=()
seed=1 rate=1500 duration_seconds=600 remote_directory=/var/tmp/docfed remote_shell=ssh
while (($#)); do
  case $1 in
    --hosts) hosts_file=$2 && shift ;;
    --drivers) IFS=, read -r -a drivers <<<"$2" && shift ;;
    --dossiers) dossier_count=$2 && shift ;;
    --output) output_directory=$2 && shift ;;
    --seed) seed=$2 && shift ;;
    --rate) rate=$2 && shift ;;
    --duration) duration_seconds=$2 && shift ;;
    --plan-options) read -r -a plan_options <<<"$2" && shift ;;
    --remote-directory) remote_directory=$2 && shift ;;
    --remote-shell) remote_shell=$2 && shift ;;
    --help) print_usage && exit ;;
    install | load | main | uncompressed | example | rates | stop) steps+=("$1") ;;
    *) echo "Unknown argument: $1" >&2 && print_usage >&2 && exit 2 ;;
  esac
  shift
done
[[ -n $hosts_file && -n $dossier_count && -n $output_directory && ${#drivers[@]} -ge 3 ]] || { print_usage >&2 && exit 2; }
((${#steps[@]})) || steps=(install load main uncompressed example rates stop)
plan_directory=$output_directory/plan
short_duration_seconds=$((duration_seconds < 100 ? 10 : duration_seconds / 10))

run_remotely() {
  local words
  read -r -a words <<<"$remote_shell"
  "${words[@]}" "$1" "cd $(printf %q "$remote_directory/$1") && ${2}"
}

run_step() {
  run_remotely "$1" "./step.sh ./settings $(printf '%q ' "${@:2}")" </dev/null
}

# Calls a function for each host in parallel, and fails if any call failed.
run_for_each() {
  local function_name=$1 host status=0
  local -A pids
  for host in "${@:2}"; do
    "$function_name" "$host" &
    pids[$host]=$!
  done
  for host in "${!pids[@]}"; do
    wait "${pids[$host]}" || { echo "$function_name failed on $host" >&2 && status=1; }
  done
  return $status
}

# A server gets only its own directory of the plan, and a driver only the client's.
install_on_host() {
  local directory=$remote_directory/$1 plan_part=plan/hosts/$1 words
  [[ -e $output_directory/$plan_part ]] || plan_part=plan/client
  read -r -a words <<<"$remote_shell"
  tar -c -C "$(dirname "$archive")" "$(basename "$archive" .tar.gz)" -C "$root/benchmarks/hosts" step.sh \
    -C "$(readlink -f "$output_directory")" "$plan_part" |
    "${words[@]}" "$1" "$(printf 'mkdir -p %q && tar -x --no-same-owner -C %q' "$directory" "$directory")"
  printf '%s=%q\n' docfed "$directory/$(basename "$archive" .tar.gz)/bin/docfed" plan_directory "$directory/plan" \
    data_directory "$directory/data" result_directory "$directory/results" dossier_count "$dossier_count" \
    seed "$seed" driver_count "${#drivers[@]}" | run_remotely "$1" 'cat >settings'
}

start_host() {
  run_step "$1" start "$1" >/dev/null
}

stop_host() {
  run_step "$1" stop >/dev/null
}

start_recording() {
  run_step "$1" record
}

# Reads the variables of summarize_machines.
fetch_counters() {
  run_step "$1" report "${report_arguments[@]}" >"$output_directory/$phase/$1.counters"
}

# The arguments after the phase's name are those of the step report.
summarize_machines() {
  local phase=$1 report_arguments=("${@:2}")
  mkdir -p "$output_directory/$phase"
  run_for_each fetch_counters "${servers[@]}" "${drivers[@]}"
  "$root/benchmarks/hosts/summarize.py" "$output_directory/$phase" | tee -a "$output_directory/$phase.txt"
}

# Runs a step on the first driver, and reports when the machines finished their parts.
measure_phase() {
  local phase=$1 start_time=$EPOCHSECONDS
  run_step "${drivers[0]}" "$2" | tee "$output_directory/$phase.txt"
  summarize_machines "$phase" "$start_time" "$EPOCHSECONDS" 1 finish
}

# Reads the variables of measure_traffic.
run_driver() {
  local index status=0
  for index in "${!drivers[@]}"; do
    [[ ${drivers[index]} != "$1" ]] || break
  done
  run_step "$1" drive "$name" "$index" "$run_rate" "$run_seconds" "${bench_options[@]}" || status=$?
  run_remotely "$1" "cd results && tar -c $name.$index.*" | tar -x -C "$output_directory/$name"
  return $status
}

measure_traffic() {
  local name=$1 run_rate=$2 run_seconds=$3 bench_options=("${@:4}") first_search_ms
  rm -rf "${output_directory:?}/$name"
  mkdir "$output_directory/$name"
  run_for_each run_driver "${drivers[@]}"
  "$root/docfed" bench merge "$output_directory/$name"/*.json --output "$output_directory/$name.json" | tee "$output_directory/$name.txt"
  "$root/docfed" bench breakdown "$output_directory/$name"/*.trace | tee -a "$output_directory/$name.txt"
  first_search_ms=$(sed -nE '1s/.*"epoch_ms":([0-9]+).*/\1/p' "$output_directory/$name/$name.1.trace")
  summarize_machines "$name" $((first_search_ms / 1000)) $((first_search_ms / 1000 + run_seconds)) 1
}

mkdir -p "$output_directory"
if [[ ! -e $plan_directory ]]; then
  "$root/docfed" cluster plan --config "$root/examples/customs/federation.yaml" --hosts "$hosts_file" \
    --output "$plan_directory" "${plan_options[@]}" | tee "$output_directory/plan.txt"
fi
mapfile -t servers < <(ls "$plan_directory/hosts")
for step in "${steps[@]}"; do
  echo "$(date +%T) $step" >&2
  case $step in
    install)
      archive=$("$root/docfed" dist)
      run_for_each install_on_host "${servers[@]}" "${drivers[@]}"
      ;;
    load)
      run_for_each start_host "${servers[@]}"
      run_for_each start_recording "${servers[@]}" "${drivers[@]}"
      measure_phase load load
      measure_phase views wait-for-views
      ;;
    main) measure_traffic main "$rate" "$duration_seconds" --probes 25 --cross-checks 5 --verify-time 60 ;;
    uncompressed) measure_traffic uncompressed "$rate" "$short_duration_seconds" --compression none ;;
    example) run_step "${drivers[0]}" time-example | tee "$output_directory/example.txt" ;;
    rates)
      for percent in 150 225 340; do
        measure_traffic "rate-$((rate * percent / 100))" $((rate * percent / 100)) "$short_duration_seconds"
      done
      ;;
    stop) run_for_each stop_host "${servers[@]}" "${drivers[@]}" ;;
  esac
done
