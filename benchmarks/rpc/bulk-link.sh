#!/usr/bin/env bash
# Usage: bulk-link.sh LIBRARY_DIRECTORY STREAM_COUNT CONGESTION_CONTROL [LANE]. Runs BulkBenchmark between two private network
# namespaces, over a 1 Gbit/s link with a 50 ms queue. Needs root, iproute2 and Java 25.
set -euo pipefail
if [[ -z ${IN_NAMESPACE:-} ]]; then
  IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
benchmark=("${JAVA_HOME:+$JAVA_HOME/bin/}java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -Xmx300m -Ddocfed.rpc.compression=off -cp "$1/*" "$(dirname "$0")/BulkBenchmark.java")

unshare --net sleep 600 &
client_namespace=$!
trap 'kill $(jobs -p)' EXIT
sleep 0.5
ip link add server type veth peer name client netns "$client_namespace"
ip address add 10.0.0.1/24 dev server
ip link set server up && ip link set lo up
ip route replace 10.0.0.0/24 dev server congctl "$3"
tc qdisc add dev server root tbf rate 1gbit burst 128kb latency 50ms
nsenter --net --target "$client_namespace" sh -c 'ip address add 10.0.0.2/24 dev client && ip link set client up'
"${benchmark[@]}" server 10.0.0.1 7000 &
until ss --numeric --no-header --listening --tcp | grep -q 7000; do sleep 0.2; done
nsenter --net --target "$client_namespace" "${benchmark[@]}" client 10.0.0.1 7000 "$2" "${4:-BULK}"
