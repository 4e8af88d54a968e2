#!/bin/bash
# Runs one of the programs in this directory against the built modules. See README.md.
set -euo pipefail
script_directory=$(dirname "$(readlink -f "$0")")
root=$script_directory/../..
classpath=$(printf '%s:' "$root"/docfed-{model,source,store-embedded,benchmark}/target/classes)
program=$1
shift
cd "$root"
# shellcheck disable=SC2086
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" --enable-native-access=ALL-UNNAMED -XX:+UseCompactObjectHeaders \
  ${JAVA_OPTIONS:--XX:+UseParallelGC -Xmx8g} -cp "$classpath${LIBRARY_DIRECTORY:-$root/docfed-cli/target/runtime}/*" "$script_directory/$program.java" "$@"
