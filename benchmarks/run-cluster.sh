#!/usr/bin/env bash
# Starts a docfed cluster with generated data on the given cores, benchmarks it and stops it.
set -euo pipefail

print_usage() {
  cat <<USAGE
Usage: benchmarks/run-cluster.sh [OPTION]... [-- ARGUMENTS OF docfed bench]...

Each -- starts another run of docfed bench on the same processes.

  --dossiers N         $dossier_count
  --seed S             $seed
  --cores LIST         $cores; for all nodes and the driver, as for taskset
  --mediators M        $mediator_count
  --replicas R         $replica_count
  --view-nodes V       the nodes for the materialized views; default: in each mediator, or what DIR last ran
  --view-replicas R    the copies of each id range among them
  --port P             $port; uses ports below P+500
  --config FILE        the federation file; examples/customs/federation.yaml
  --checkout DIR       run the nodes from another checkout, under this checkout's driver
  --data-dir DIR       keep the data there, and reuse it if it exists; default: a temporary directory
  --no-load            the sources' databases already hold the data set
  --source-delay SPEC  milliseconds added to each source's responses: 10 for all, lab=100 for one
  --cold               restart the loaded cluster with its files dropped from the page cache
  --security on|off    on: TLS to clients and between nodes, a row policy and the audit log; off: none
                       of them; default: the audit log only, or what DIR last ran. Needs openssl
  --shapes             also time benchmarks/query-shapes.yaml, after the mix
USAGE
}

root=$(dirname "$(dirname "$(readlink -f "$0")")")
dossier_count=3000000 seed=1 mediator_count=1 replica_count=1 port=21000
cores=$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status)
checkout=$root federation_file=''
data_directory='' security='' temporary_directory='' is_cold=false is_loaded=false has_shapes=false
view_options=() load_options=() driver_options=()
while (($#)); do
  case $1 in
    --dossiers) dossier_count=$2 && shift ;;
    --seed) seed=$2 && shift ;;
    --cores) cores=$2 && shift ;;
    --mediators) mediator_count=$2 && shift ;;
    --replicas) replica_count=$2 && shift ;;
    --view-nodes | --view-replicas) view_options+=("$1" "$2") && shift ;;
    --port) port=$2 && shift ;;
    --config) federation_file=$2 && shift ;;
    --checkout) checkout=$2 && shift ;;
    --data-dir) data_directory=$2 && shift ;;
    --source-delay) export DOCFED_SOURCE_DELAY_MS=$2 && shift ;;
    --security) security=$2 && shift ;;
    --no-load) is_loaded=true ;;
    --cold) is_cold=true ;;
    --shapes) has_shapes=true ;;
    --help) print_usage && exit ;;
    --) shift && break ;;
    *) echo "Unknown argument: $1" >&2 && print_usage >&2 && exit 2 ;;
  esac
  shift
done

[[ $security =~ ^(on|off|)$ ]] || { echo "--security is $security, expected on or off" >&2 && exit 2; }
federation_file=${federation_file:-$checkout/examples/customs/federation.yaml}

run_docfed() {
  taskset -c "$cores" "$checkout/docfed" "$@" --data-dir "$data_directory"
}

run_driver() {
  taskset -c "$cores" "$root/docfed" bench "$@" --data-dir "$data_directory"
}

start_cluster() {
  run_docfed cluster up --config "$federation_file" --port "$port" --mediators "$mediator_count" --replicas "$replica_count" "${view_options[@]}" "$@" >&2
}

# Replaces the tls and mediator sections of the stopped cluster.
configure_security() {
  local cluster_file=$data_directory/cluster.yaml
  sed -i -E '/^(tls|mediator):/d' "$cluster_file"
  if [[ $security == off ]]; then
    echo 'mediator: {audit_max_mib: 0}' >>"$cluster_file"
    return
  fi
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=docfed -addext subjectAltName=IP:127.0.0.1 \
    -keyout "$data_directory/host.key" -out "$data_directory/host.pem" 2>/dev/null
  echo 'tls: {authority: host.pem, certificate: host.pem, private_key: host.key}' >>"$cluster_file"
}

# Prints nothing unless it fails, so that the benchmark's headline stays the last line.
clean_up() {
  local output
  output=$(run_docfed cluster down 2>&1) || echo "$output" >&2
  [[ -z $temporary_directory ]] || rm -rf "$temporary_directory"
}

"$root/docfed" --version >&2
if [[ -z $data_directory ]]; then
  temporary_directory=$(mktemp -d)
  data_directory=$temporary_directory/cluster
fi
trap clean_up EXIT
if [[ ! -e $data_directory/format ]]; then
  $is_loaded || load_options=(--generate "$dossier_count" --seed "$seed")
  start_cluster "${load_options[@]}"
  du -sh "$data_directory/nodes" >&2
fi
run_docfed cluster down >&2
[[ -z $security ]] || configure_security
if $is_cold; then
  find "$data_directory/nodes" -type f -exec sync {} \; -exec dd if={} iflag=nocache count=0 status=none \;
fi
SECONDS=0
start_cluster
echo "cluster up took $SECONDS s" >&2
if $is_loaded; then
  driver_options+=(--dossiers "$dossier_count" --seed "$seed")
fi
if [[ $security == on ]]; then
  # The filter is evaluated for every dossier and hides none, because the driver checks whole answers.
  run_docfed user set benchmark --role officer --row-filter "status <> 'CLASSIFIED'" >&2
  (umask 077 && run_docfed token issue benchmark >"$data_directory/benchmark.token")
  driver_options+=(--token-file "$data_directory/benchmark.token")
fi
run_options=()
for argument in "$@" --; do
  if [[ $argument == -- ]]; then
    run_driver "${driver_options[@]}" "${run_options[@]}"
    run_options=()
  else
    run_options+=("$argument")
  fi
done
if $has_shapes; then
  run_driver shapes "$root/benchmarks/query-shapes.yaml"
fi
