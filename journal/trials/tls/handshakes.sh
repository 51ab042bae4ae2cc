#!/usr/bin/env bash
# Milliseconds of CPU for a new TLS connection, at both ends. Run it from a built checkout: handshakes.sh [FIRST_PORT].
# BUILD names another build, and CERTIFIER the build that makes the certificates.
set -euo pipefail
build=${BUILD:-build} port=${1:-13100} dir=$(mktemp -d) log=
trap '[[ -z $log ]] || kill -9 "$log"; rm -rf "$dir"' EXIT
export TARN_CLUSTER=$dir/cluster.toml

node() {
  printf '[[nodes]]\nname = "%s"\nrole = "%s"\nregion = "east"\nzone = "a"\nhost = "127.0.0.1"\nlisten = "127.0.0.1"\nport = %d\ndir = "%s"\n' "$1" "$2" "$3" "$dir/$1"
}
{
  printf 'format = 1\nid = "%s"\n' "$(cat /proc/sys/kernel/random/uuid)"
  node log log "$port"
  node controller controller $((port + 4))
  for i in {0..299}; do node "server$i" server $((port + 8 + 4 * i)); done
} >"$TARN_CLUSTER"
"${CERTIFIER:-$build}/tarn" security init >/dev/null
path="$(echo "$build"/lib/tarn-broker-*.jar):$build/lib/*:$dir"
"$JAVA_HOME/bin/javac" -proc:none -cp "$path" -d "$dir" "$(dirname "$0")/Handshakes.java"
run() {
  # shellcheck disable=SC2086
  timeout 100 "$JAVA_HOME/bin/java" "@$build/lib/jvm/common.options" -Xmx2g -XX:-UseDynamicNumberOfCompilerThreads ${FLAGS:-} -cp "$path" dev.tarn.log.Handshakes "$@"
}
run users
tarn=$(run tarn)
echo "$tarn"
# The log node would spend more on looking for 300 servers than on its callers.
head -n 29 "$TARN_CLUSTER" >"$dir/few" && mv "$dir/few" "$TARN_CLUSTER"
TARN_JAVA_OPTS="-Xmx1g -XX:-UseDynamicNumberOfCompilerThreads ${LOG_FLAGS:-}" "$build/tarn" log log >"$dir/log.out" 2>&1 &
log=$!
disown
sleep 12
kafka=$(run kafka "$log") || { tail "$dir/log.out" && exit 1; }
echo "ms a connection (without compilers): $tarn; $kafka"
