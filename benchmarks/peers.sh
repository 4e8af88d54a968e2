#!/usr/bin/env bash
# Measures docfed and its peers on the same data, searches and cores. See docs/benchmark.md.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: benchmarks/peers.sh [OPTION VALUE]... [STEP]... [-- OPTIONS]

Steps, run in the order given (default: opensearch central fdw trino docfed-postgresql docfed):
  prepare   only install, build and load the peers; the other steps do so when needed
  opensearch
            one OpenSearch that holds a copy of every dossier, with amendments
  central   one PostgreSQL that holds all the data
  fdw       postgres_fdw over 33 databases, staged by hand
  trino     Trino over the same 33 databases, staged by hand
  docfed-postgresql
            docfed over the same 33 databases. It amends them, so a later step loads them again
  docfed-managed, docfed-read-only
            docfed over the same 33 databases in that mode, without views and, like the peers, without amendments
  adopt     only load the databases, and let docfed-managed adopt them
  docfed    a docfed cluster, through benchmarks/run-cluster.sh

  --dossiers N    $dossier_count
  --seed S        $seed
  --cores LIST    $cores; for the servers and their clients, as for taskset
  --duration S    $duration; seconds of each run
  --rate R        $rate_per_core; searches a second and core at which docfed-managed and docfed-read-only begin
  --memory GB     $memory_gb; PostgreSQL's shared buffers and Trino's heap; OpenSearch's heap is a third
  --port P        $port; uses ports up to P+510
  --work-dir DIR  $work_directory; installations, databases and results, kept for the next invocation

OPTIONS replace the rates and times of the steps opensearch and docfed. They are those of docfed bench:
--rate, --max-p99, --rate-step, --max-trials, --warm-up and --duration.
USAGE
}

root=$(dirname "$(dirname "$(readlink -f "$0")")")
dossier_count=3000000 seed=1 cores=0-15 duration=12 rate_per_core=40 memory_gb=24 port=21400
work_directory=${TMPDIR:-/tmp}/docfed-peers
steps=() open_loop_options=()
while (($#)); do
  case $1 in
    --dossiers) dossier_count=$2 && shift ;;
    --seed) seed=$2 && shift ;;
    --cores) cores=$2 && shift ;;
    --duration) duration=$2 && shift ;;
    --rate) rate_per_core=$2 && shift ;;
    --memory) memory_gb=$2 && shift ;;
    --port) port=$2 && shift ;;
    --work-dir) work_directory=$(readlink -m "$2") && shift ;;
    prepare | opensearch | central | fdw | trino | docfed-postgresql | docfed-managed | docfed-read-only | adopt | docfed) steps+=("$1") ;;
    --help) print_usage && exit ;;
    --) open_loop_options=("${@:2}") && break ;;
    *) echo "Unknown argument: $1" >&2 && print_usage >&2 && exit 2 ;;
  esac
  shift
done
((${#steps[@]})) || steps=(opensearch central fdw trino docfed-postgresql docfed)

core_count=$(taskset -c "$cores" nproc)
database_directory=$work_directory/databases-$((dossier_count))-$((seed))
index_directory=$work_directory/index-$((dossier_count))-$((seed))
result_directory=$work_directory/results-$((dossier_count))-$((seed))
mkdir -p "$result_directory"
# shellcheck source=distribution/bin/java-home.sh
source "$root/distribution/bin/java-home.sh"
export_java_home
# shellcheck source=benchmarks/peers/servers.sh
source "$root/benchmarks/peers/servers.sh"
trap stop_servers EXIT

prepare_opensearch() {
  build_peer_driver
  install_conda_package opensearch opensearch=3.5
  if [[ ! -e $index_directory/.loaded ]]; then
    rm -rf "$index_directory"
    start_opensearch
    run_peer_driver opensearch_load
    stop_servers
    touch "$index_directory/.loaded"
  fi
}

prepare_peers() {
  build_peer_driver
  install_conda_package postgresql postgresql=18
  if [[ ! -e $database_directory/.loaded ]]; then
    rm -rf "$database_directory"-*
    initialize_postgresql
    start_postgresql
    run_peer_driver load
    stop_servers
    touch "$database_directory/.loaded"
  fi
}

install_trino() {
  install_conda_package trino trino-server=434
  install_pgbouncer
}

measure_peer() {
  [[ ! -e $database_directory-docfed-managed ]] || set -- "$@" --adopted
  run_peer_driver "$@" --process "postgresql=$postgresql_pid" --json "$result_directory/$1.json" | tee "$result_directory/$1.txt"
  stop_servers
}

# The cluster's directory is kept beside the databases, because a managed node's belongs to them.
start_federation() {
  local name=$1
  prepare_peers
  start_postgresql
  run_peer_driver federation "${@:2}" <"$root/examples/customs/federation.yaml" >"$result_directory/$name.yaml"
  start_docfed "$result_directory/$name.yaml" "$database_directory-$name"
}

measure_without_views() {
  local name=$1 rate=$((rate_per_core * core_count))
  start_federation "$@" --no-views
  run_docfed bench --dossiers "$dossier_count" --seed "$seed" --no-views --amendment-rate 0 --huge-rate 0 \
    --rate "$((rate / 2)),$((3 * rate / 4)),$((3 * rate / 4)),$rate,$rate" --rate-step 1.25 --max-trials 6 \
    --max-p99 700 --max-class-p99 10000 --samples 5 --warm-up "$((8 * duration))" --duration "$duration" \
    --process "postgresql=$postgresql_pid" --label "$name, without views" --json "$result_directory/$name.json" |
    tee "$result_directory/$name.txt"
  stop_servers
}

# The same for docfed and OpenSearch.
((${#open_loop_options[@]})) ||
  open_loop_options=(--rate "$((375 * core_count / 4)),$((250 * core_count))" --max-p99 50 --max-trials 7
    --warm-up "$((5 * duration))" --duration "$duration")

for step in "${steps[@]}"; do
  case $step in
    prepare)
      prepare_opensearch
      prepare_peers
      install_trino
      ;;
    opensearch)
      prepare_opensearch
      start_opensearch
      run_peer_driver opensearch --clients "$((16 * core_count))" "${open_loop_options[@]}" --traffic-seed "$RANDOM" \
        --journal "$index_directory/amendments.jsonl" --process "opensearch=$opensearch_pid" \
        --json "$result_directory/$step.json" | tee "$result_directory/$step.txt"
      stop_servers
      ;;
    central)
      prepare_peers
      start_postgresql
      measure_peer central --clients "$core_count,$((2 * core_count)),$((4 * core_count))" --max-p99 50 --duration "$duration"
      ;;
    fdw)
      prepare_peers
      start_postgresql
      measure_peer fdw --clients "$core_count,$((2 * core_count)),$((3 * core_count))" --duration "$duration"
      ;;
    trino)
      prepare_peers
      install_trino
      start_postgresql
      start_pgbouncer
      start_trino
      client_count=$(((core_count + 1) / 2))
      measure_peer trino --clients "$client_count,$client_count,$client_count" --warm-up "$((10 * duration))" --duration "$((2 * duration))" \
        --process "trino=$trino_pid" --process "pgbouncer=$pgbouncer_pid"
      ;;
    adopt)
      start_federation docfed-managed --no-views
      stop_servers
      ;;
    docfed-managed)
      measure_without_views "$step"
      ;;
    docfed-read-only)
      measure_without_views "$step" --read-only
      ;;
    docfed-postgresql)
      start_federation docfed-managed
      rm "$database_directory/.loaded"
      run_docfed bench --dossiers "$dossier_count" --seed "$seed" \
        --rate "$((10 * core_count)),$((50 * core_count)),$((100 * core_count)),$((100 * core_count))" \
        --max-p99 200 --max-class-p99 1000 --max-trials 6 --huge-rate 0 --samples 30 \
        --warm-up "$((7 * duration))" --duration "$duration" --process "postgresql=$postgresql_pid" \
        --label "docfed on PostgreSQL" --json "$result_directory/$step.json" | tee "$result_directory/$step.txt"
      run_peer_driver docfed --url "http://127.0.0.1:$docfed_port" --token-file "$docfed_directory/admin.token" |
        tee -a "$result_directory/$step.txt"
      stop_servers
      ;;
    docfed)
      "$root/benchmarks/run-cluster.sh" --dossiers "$dossier_count" --seed "$seed" --cores "$cores" --port "$docfed_port" -- \
        "${open_loop_options[@]}" --huge-rate 0 --json "$result_directory/docfed.json" |
        tee "$result_directory/docfed.txt"
      ;;
  esac
done

if compgen -G "$result_directory/*.json" >/dev/null; then
  "$root/docfed" bench plot --output "$result_directory/latency.svg" "$result_directory"/*.json
  echo "Results of this and earlier invocations, in $result_directory:"
  grep -hE ' cores: |reads of a hot dossier' "$result_directory"/*.txt
fi
