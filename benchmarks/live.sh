#!/usr/bin/env bash
# Measures live sources, and their alternatives, while the owners write to 33 servers. See docs/benchmark.md.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: benchmarks/live.sh [OPTION VALUE]... [STEP]... [-- OPTIONS]...

Steps, run in the order given (default: live read-only fdw owner-cost).:
  prepare     only install PostgreSQL and load the databases; the other steps do so when needed
  live        the first load of all 33 sources, and then the main job beside the owners' traffic
  read-only   the highest search rate of read-only sources beside that traffic
  fdw         that of postgres_fdw
  owner-cost  the tariff office's highest commit rate on $owner_core_count cores of its own, three times with and without capture

  --dossiers N    $dossier_count
  --seed S        $seed
  --cores LIST    $cores; for the servers and their clients, as for taskset
  --owner-rate R  $owner_rate; the owners' transactions a second
  --duration S    $duration; seconds of each run
  --memory GB     $memory_gb; the shared buffers of the tariff office's server
  --port P        $port; uses ports up to P+553
  --work-dir DIR  $work_directory; installations, databases and results, kept for the next invocation

Each -- starts a run of docfed bench with those OPTIONS in the step live. The default is one run at 1,500 searches a second.
USAGE
}

root=$(dirname "$(dirname "$(readlink -f "$0")")")
dossier_count=3000000 seed=1 owner_rate=5000 duration=30 memory_gb=12 port=21400 owner_core_count=2
cores=$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status)
work_directory=${TMPDIR:-/tmp}/docfed-peers
steps=() bench_options=()
while (($#)); do
  case $1 in
    --dossiers) dossier_count=$2 && shift ;;
    --seed) seed=$2 && shift ;;
    --cores) cores=$2 && shift ;;
    --owner-rate) owner_rate=$2 && shift ;;
    --duration) duration=$2 && shift ;;
    --memory) memory_gb=$2 && shift ;;
    --port) port=$2 && shift ;;
    --work-dir) work_directory=$(readlink -m "$2") && shift ;;
    prepare | live | read-only | fdw | owner-cost) steps+=("$1") ;;
    --help) print_usage && exit ;;
    --) bench_options=("${@:2}") && break ;;
    *) echo "Unknown argument: $1" >&2 && print_usage >&2 && exit 2 ;;
  esac
  shift
done
((${#steps[@]})) || steps=(live read-only fdw owner-cost)

core_count=$(taskset -c "$cores" nproc)
loaded_directory=$work_directory/servers-$((dossier_count))-$((seed))
scratch_directory=$work_directory/live-$((dossier_count))-$((seed))
result_directory=$work_directory/results-$((dossier_count))-$((seed))
mkdir -p "$result_directory" "$scratch_directory"
# shellcheck source=distribution/bin/java-home.sh
source "$root/distribution/bin/java-home.sh"
export_java_home
# shellcheck source=benchmarks/peers/servers.sh
source "$root/benchmarks/peers/servers.sh"
postgresql_port=$((port + 520))
server_names=(coordinator tariff lab treasury port{01..30})

# Starts the servers under a directory as children of one process, so that their CPU time is measured together.
# The further arguments are options of each server.
start_owner_servers() {
  local index
  server_directory=$1
  for index in "${!server_names[@]}"; do
    database_directory=$server_directory/${server_names[index]} set_postgresql_password
  done
  (
    cd "$server_directory"
    for index in "${!server_names[@]}"; do
      case ${server_names[index]} in
        tariff) buffer_mb=$((memory_gb * 1024)) ;;
        treasury | port01) buffer_mb=$((memory_gb * 128)) ;;
        *) buffer_mb=$((memory_gb * 32)) ;;
      esac
      "${server_prefix[@]}" "$work_directory/postgresql/bin/postgres" -D "${server_names[index]}" -p "$((postgresql_port + index))" \
        -c "shared_buffers=${buffer_mb}MB" "${@:2}" >>"${server_names[index]}/server.log" 2>&1 &
    done
    wait
  ) &
  servers_pid=$!
  for index in "${!server_names[@]}"; do
    wait_until_ready "$server_directory/${server_names[index]}"
  done
}

wait_until_ready() {
  for _ in {1..600}; do
    grep -qs '^ready' "$1/postmaster.pid" && return
    sleep 0.1
  done
  echo "PostgreSQL did not start; see $1/server.log" >&2
  return 1
}

stop_all_servers() {
  local name
  stop_servers
  [[ -n ${servers_pid:-} ]] || return 0
  for name in "${server_names[@]}"; do
    run_postgresql_tool pg_ctl stop --no-wait --mode fast -D "$server_directory/$name" || true
  done
  wait "$servers_pid"
  servers_pid=
}
trap stop_all_servers EXIT

run_driver() {
  run_peer_driver "$@" --separate-servers
}

prepare_servers() {
  local name
  build_peer_driver
  install_conda_package postgresql postgresql=18
  [[ ! -e $loaded_directory/.loaded ]] || return 0
  rm -rf "$loaded_directory"
  mkdir -p "$loaded_directory"
  database_directory=$loaded_directory/coordinator initialize_postgresql
  cat "$config_directory/owners.conf" >>"$loaded_directory/coordinator/postgresql.conf"
  for name in "${server_names[@]:1}"; do
    cp -a "$loaded_directory/coordinator" "$loaded_directory/$name"
  done
  start_owner_servers "$loaded_directory" -c fsync=off -c wal_level=minimal -c max_wal_senders=0 -c max_wal_size=256MB
  run_driver load
  stop_all_servers
  touch "$loaded_directory/.loaded"
}

# Amendments would make the databases differ from the generated data. The owners' changes are expected.
copy_servers() {
  rm -rf "$scratch_directory/servers"
  cp -a --attributes-only "$loaded_directory" "$scratch_directory/servers"
  (cd "$loaded_directory" && find . -type f -size +0 -print0 |
    xargs -0 -n 64 -P "$core_count" cp --parents --target-directory "$scratch_directory/servers")
  sync --file-system "$scratch_directory"
}

start_federation() {
  run_driver federation "$@" <"${federation_file:-$root/examples/customs/federation.yaml}" >"$scratch_directory/federation.yaml"
  rm -rf "$scratch_directory/cluster"
  start_docfed "$scratch_directory/federation.yaml" "$scratch_directory/cluster" --no-warm-up --source-heap 4g
}

run_bench() {
  run_docfed bench --dossiers "$dossier_count" --seed "$seed" --duration "$duration" --process "postgresql=$servers_pid" "$@"
}

# Only the plans of postgres_fdw read these copies. As unmapped data, they would keep a dossier from changing its port.
drop_copied_columns() {
  local index
  for ((index = 4; index < ${#server_names[@]}; index++)); do
    "$work_directory/postgresql/bin/psql" --quiet --host 127.0.0.1 --port "$((postgresql_port + index))" --username postgres \
      --command 'SET client_min_messages = warning; ALTER TABLE parties DROP port CASCADE, DROP lodged_at CASCADE' "${server_names[index]}"
  done
}

measure_live() {
  drop_copied_columns
  local start_millis=$((${EPOCHREALTIME/[.,]/} / 1000)) argument options=()
  start_federation --live
  local millis=$((${EPOCHREALTIME/[.,]/} / 1000 - start_millis))
  echo "start and first load: $millis ms, $((dossier_count * 1000 / millis)) dossiers/s"
  run_docfed cluster warm-up >&2
  for argument in "${bench_options[@]}" --; do
    if [[ $argument == -- ]]; then
      run_bench --owner-rate "$owner_rate" --label "docfed, live" "${options[@]}"
      options=()
    else
      options+=("$argument")
    fi
  done
}

# The owners run for as long as the command has been given.
run_beside_owners() {
  local seconds=$1
  run_driver owners --clients 64 --rate "$owner_rate" --warm-up 0 --duration "$seconds" &
  local owners_pid=$!
  "${@:2}"
  wait "$owners_pid"
}

# The server gets the first cores, and docfed and the owners' clients get the others.
measure_owner_cost() {
  local all_cores=$cores core_list
  mapfile -t core_list < <(for range in ${all_cores//,/ }; do seq "${range%-*}" "${range#*-}"; done)
  server_prefix[2]=$(IFS=, && echo "${core_list[*]:0:owner_core_count}")
  cores=$(IFS=, && echo "${core_list[*]:owner_core_count}")
  for mode in {1..3}{replica,logical}; do
    start_owner_servers "$loaded_directory" -c "wal_level=${mode:1}"
    [[ ${mode:1} == replica ]] || federation_file=$config_directory/tariff-only.yaml start_federation --live --only-source tariff
    echo -n "wal_level ${mode:1}, "
    run_driver owners --only-source tariff --clients 32 --warm-up "$((duration / 3))" --duration "$duration"
    if [[ ${mode:1} == logical ]]; then
      run_docfed cluster status | grep streaming
      run_docfed cluster down >&2
      "$root/docfed" source release tariff --config "$scratch_directory/federation.yaml" >&2
    fi
    stop_all_servers
  done
  cores=$all_cores server_prefix[2]=$all_cores
}

prepare_servers
for step in "${steps[@]}"; do
  [[ $step != prepare ]] || continue
  case $step in
    live) copy_servers && start_owner_servers "$scratch_directory/servers" ;;
    read-only | fdw) start_owner_servers "$loaded_directory" ;;
  esac
  case $step in
    live) measure_live ;;
    read-only)
      start_federation --read-only --no-views
      run_beside_owners "$((6 * duration))" run_bench --no-views --amendment-rate 0 --huge-rate 0 --samples 0 \
        --rate "$((10 * core_count)),$((20 * core_count))" --rate-step 1.4 --max-trials 3 --max-p99 700 \
        --max-class-p99 10000 --warm-up "$duration" --label "docfed, read-only"
      ;;
    fdw)
      run_beside_owners "$((3 * duration + 10))" run_driver fdw --beside-owners --clients "$core_count,$((2 * core_count))" \
        --warm-up "$duration" --duration "$duration" --process "postgresql=$servers_pid" --json "$result_directory/live-fdw.report"
      ;;
    owner-cost) measure_owner_cost ;;
  esac > >(tee "$result_directory/live-$step.log")
  stop_all_servers
done
