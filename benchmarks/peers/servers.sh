# shellcheck shell=bash disable=SC2154,SC2034
# Sourced by peers.sh and live.sh, which set root, work_directory, database_directory, index_directory, cores, port,
# memory_gb, dossier_count and seed.
# Installs, starts and stops the measured servers. All of them listen on 127.0.0.1 only.

config_directory=$root/benchmarks/peers/config
postgresql_port=$port
pgbouncer_port=$((port + 1))
trino_port=$((port + 2))
opensearch_port=$((port + 3))
docfed_port=$((port + 10))
background_pids=()

# The password for this invocation. The driver, postgres_fdw, Trino and docfed inherit it.
PGPASSWORD=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
export PGPASSWORD

# PostgreSQL, PgBouncer and OpenSearch refuse to run as root.
server_prefix=(taskset -c "$cores")
if [[ $(id -u) == 0 ]]; then
  server_prefix+=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
fi

install_conda_package() {
  local name=$1 specification=$2
  [[ -e $work_directory/$name/.installed ]] && return
  echo "Installing $specification from conda-forge" >&2
  micromamba create --yes --quiet --prefix "$work_directory/$name" --override-channels --channel conda-forge "$specification"
  touch "$work_directory/$name/.installed"
}

# Unpacks Debian's packages instead of installing them, which would start a system service.
install_pgbouncer() {
  local directory=$work_directory/pgbouncer package
  [[ -x $directory/usr/sbin/pgbouncer ]] && return
  mkdir -p "$directory"
  (cd "$directory" && { apt-get -qq download pgbouncer libevent-2.1-7 libc-ares2 ||
    { apt-get -qq update && apt-get -qq download pgbouncer libevent-2.1-7 libc-ares2; }; })
  for package in "$directory"/*.deb; do
    dpkg --extract "$package" "$directory"
  done
}

run_postgresql_tool() {
  (cd "$work_directory" && "${server_prefix[@]}" "$work_directory/postgresql/bin/$1" "${@:2}" >/dev/null)
}

initialize_postgresql() {
  rm -rf "$database_directory"
  mkdir "$database_directory"
  [[ $(id -u) != 0 ]] || chown nobody "$database_directory"
  run_postgresql_tool initdb -D "$database_directory" --username postgres --locale C --encoding UTF8 --auth reject --no-data-checksums
  cat "$config_directory/postgresql.conf" >>"$database_directory/postgresql.conf"
}

# A random password needs no key stretching, whose CPU time would count against peers that open many connections.
set_postgresql_password() {
  echo "host all postgres,trino 127.0.0.1/32 password" >"$database_directory/pg_hba.conf"
  run_postgresql_tool postgres --single -D "$database_directory" -c exit_on_error=on -c log_checkpoints=off \
    -c scram_iterations=1 postgres <<SQL
ALTER ROLE postgres PASSWORD '$PGPASSWORD'
DROP ROLE IF EXISTS trino
CREATE ROLE trino LOGIN PASSWORD '$PGPASSWORD' IN ROLE pg_read_all_data
SQL
}

start_postgresql() {
  set_postgresql_password
  run_postgresql_tool pg_ctl start --wait -D "$database_directory" --log "$database_directory/server.log" \
    --options "-c port=$postgresql_port -c shared_buffers=${memory_gb}GB"
  postgresql_pid=$(head -1 "$database_directory/postmaster.pid")
}

run_peer_driver() {
  taskset -c "$cores" "$JAVA_HOME/bin/java" -XX:+UseParallelGC \
    -cp "$root/benchmarks/peers/target/classes:$root/benchmarks/peers/target/lib/*" io.docfed.peers.PeerBenchmark "$@" \
    --dossiers "$dossier_count" --seed "$seed" --postgresql-port "$postgresql_port" --trino-port "$trino_port" \
    --opensearch-port "$opensearch_port"
}

build_peer_driver() {
  [[ -n ${is_built:-} ]] || (cd "$root" && mvn --batch-mode --quiet -DskipLint -Dmaven.test.skip -pl benchmarks/peers -am package)
  is_built=true
}

# Trino opens a connection for each split, so it reaches PostgreSQL through a pool.
start_pgbouncer() {
  local directory=$work_directory/pgbouncer
  install -m 600 /dev/null "$directory/users.txt"
  echo "\"trino\" \"$PGPASSWORD\"" >"$directory/users.txt"
  [[ $(id -u) != 0 ]] || chown nobody "$directory/users.txt"
  cat >"$directory/pgbouncer.ini" <<CONFIG
[databases]
* = host=127.0.0.1 port=$postgresql_port
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = $pgbouncer_port
unix_socket_dir =
auth_type = plain
auth_file = $directory/users.txt
server_reset_query = DEALLOCATE ALL
default_pool_size = 70
max_client_conn = 5000
ignore_startup_parameters = extra_float_digits
log_connections = 0
log_disconnections = 0
CONFIG
  LD_LIBRARY_PATH=$directory/usr/lib/$(uname -m)-linux-gnu "${server_prefix[@]}" "$directory/usr/sbin/pgbouncer" \
    "$directory/pgbouncer.ini" >"$directory/server.log" 2>&1 &
  pgbouncer_pid=$!
  background_pids+=("$!")
}

start_trino() {
  local home=$work_directory/trino/opt/trino-server directory=$work_directory/trino-node database
  rm -rf "$directory"
  mkdir -p "$directory"/{etc/catalog,plugin}
  cp -RL "$home"/plugin/{postgresql,memory} "$directory/plugin"
  echo connector.name=memory >"$directory/etc/catalog/memory.properties"
  echo io.trino=WARN >"$directory/etc/log.properties"
  for database in tariff lab treasury port{01..30}; do
    {
      cat "$config_directory/trino/source.properties"
      echo "connection-url=jdbc:postgresql://127.0.0.1:$pgbouncer_port/$database?sslmode=disable&gssEncMode=disable&assumeMinServerVersion=10"
    } >"$directory/etc/catalog/$database.properties"
  done
  TRINO_PORT=$trino_port env --chdir "$directory" taskset -c "$cores" "$work_directory/trino/bin/java" \
    "-Xms${memory_gb}G" "-Xmx${memory_gb}G" -XX:+UseG1GC -XX:G1HeapRegionSize=32M -XX:ReservedCodeCacheSize=1G \
    -XX:PerMethodRecompilationCutoff=10000 -XX:PerBytecodeRecompilationCutoff=10000 \
    -XX:+UnlockDiagnosticVMOptions -XX:-G1UsePreventiveGC -Djdk.attach.allowAttachSelf=true \
    -Djdk.nio.maxCachedBufferSize=2000000 -Duser.timezone=UTC -Dlog.levels-file=etc/log.properties \
    "-Dconfig=$config_directory/trino/config.properties" -cp "$home/lib/*" io.trino.server.TrinoServer \
    >"$directory/server.log" 2>&1 &
  trino_pid=$!
  background_pids+=("$!")
  wait_for_server "$trino_pid" "http://127.0.0.1:$trino_port/v1/info" '"starting":false' "$directory/server.log"
}

# The index is read through the page cache, so a third of memory_gb is ample for the heap.
start_opensearch() {
  local home=$work_directory/opensearch heap_mb=$((memory_gb * 1024 / 3))
  mkdir -p "$index_directory"/{config,logs}
  cp "$home/libexec/opensearch/config/log4j2.properties" "$config_directory/opensearch/opensearch.yml" "$index_directory/config"
  # The packaged options write a GC log into the installation, which the server's user cannot modify.
  grep -v 'logs/' "$home/libexec/opensearch/config/jvm.options" >"$index_directory/config/jvm.options"
  [[ $(id -u) != 0 ]] || chown -R nobody "$index_directory"
  mkdir -p "$home/libexec/opensearch/plugins"
  OPENSEARCH_JAVA_HOME=$home/lib/jvm OPENSEARCH_PATH_CONF=$index_directory/config \
    OPENSEARCH_JAVA_OPTS="-Xms${heap_mb}m -Xmx${heap_mb}m -XX:+UseTransparentHugePages" \
    env --chdir "$index_directory" "${server_prefix[@]}" "$home/libexec/opensearch/bin/opensearch" \
    "-Epath.data=$index_directory/data" "-Epath.logs=$index_directory/logs" \
    "-Ehttp.port=$opensearch_port" "-Etransport.port=$((opensearch_port + 1))" >"$index_directory/server.log" 2>&1 &
  opensearch_pid=$!
  background_pids+=("$!")
  wait_for_server "$opensearch_pid" "http://127.0.0.1:$opensearch_port/_cluster/health" '"status":"green"' "$index_directory/server.log"
}

wait_for_server() {
  local pid=$1 url=$2 expected_text=$3 log_file=$4
  for _ in {1..180}; do
    curl --silent --noproxy '*' "$url" | grep -q "$expected_text" && return
    kill -0 "$pid" 2>/dev/null || break
    sleep 1
  done
  echo "$url did not return $expected_text; see $log_file" >&2
  return 1
}

run_docfed() {
  taskset -c "$cores" "$root/docfed" "$@" --data-dir "$docfed_directory"
}

start_docfed() {
  docfed_directory=$2
  is_docfed_started=true
  run_docfed cluster up --config "$1" --port "$docfed_port" "${@:3}" >&2
}

stop_servers() {
  local pid
  if [[ -n ${is_docfed_started:-} ]]; then
    is_docfed_started=
    run_docfed cluster down >&2 || true
  fi
  for pid in ${background_pids[@]+"${background_pids[@]}"}; do
    kill -KILL "$pid" 2>/dev/null || true
    wait "$pid" 2>/dev/null || true
  done
  background_pids=()
  # A clean shutdown keeps the databases valid for the next invocation.
  if [[ -n ${postgresql_pid:-} ]]; then
    run_postgresql_tool pg_ctl stop --wait --timeout 300 --mode fast -D "$database_directory"
    postgresql_pid=
  fi
}
