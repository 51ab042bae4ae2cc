#!/usr/bin/env bash
# Prepares an installation to start quickly. It runs small clusters on the loopback address for one to two minutes, and writes
#   lib/classes.jsa   the classes that short commands load
#   lib/*.aot         for servers and gateways, their linked classes and what the compiler learned from reads and faults
# Given a file, it writes only the first, to that file. Run it again after moving or upgrading Tarn or the JDK.
set -euo pipefail

home=$(CDPATH='' cd -P "$(dirname "$0")/.." && pwd)
[[ ! -f $home/pom.xml ]] || home+=/build
archive=${1:-$home/lib/classes.jsa}
work=$(mktemp -d "$(dirname "$archive")/training-XXX")
unset TARN_REGION TARN_USER TARN_JAVA_OPTS
export TARN_OWNER_PID=$$
# Below the ports that the tests' clusters choose from.
port=$((8200 + $$ % 20 * 40))

tarn() {
  "$home/tarn" "$@"
}

clean_up() {
  [[ ! -f ${TARN_CLUSTER:-} ]] || tarn local down
  rm -rf "$work"
}

start_with_data() {
  tarn local up --regions 1 --port $port "$@"
  tarn dataset create training --key id --partitions 3
  tarn push training "$work/rows.jsonl"
  tarn write training "$work/rows.jsonl"
  tarn get training 1
}

archive_classes() {
  export TARN_CLUSTER=$work/plain/cluster.toml
  TARN_JAVA_OPTS=-XX:DumpLoadedClassList=$work/%p.classes start_with_data
  TARN_JAVA_OPTS=-XX:DumpLoadedClassList=$work/%p.classes tarn local down
  # The ids differ between the lists. Resolving the constant pools (@cp) takes longer than it saves.
  sed -E '/^(#|@cp)/d; / source: /d; s/ id: [0-9]+$//' "$work"/*.classes | awk '!seen[$0]++' >"$work/all"
  # The launcher knows the JDK and the class path. With these flags the JVM only writes the archive.
  (cd "$work" && TARN_CLASS_ARCHIVE=classes.jsa TARN_JAVA_OPTS='-Xshare:dump -XX:SharedClassListFile=all' tarn version)
  install_file "$work/classes.jsa" "$(dirname "$work")/${archive##*/}"
}

# A node that starts meanwhile finds the old file or the new one, and never a part.
install_file() {
  chmod a+r "$1"
  mv -f "$1" "$2"
}

pid_file() {
  echo "$work/secure/pids/east-$1.pid"
}

# The node comes back to its data, as it would after a crash. It writes its cache as it stops.
restart_to_record() {
  kill -9 "$(<"$(pid_file "$1-1")")"
  sleep 0.5
  TARN_TRAINING=$work "$home/tarn" "$1" "east-$1-1" --cluster "$TARN_CLUSTER" >"$work/$1.log" 2>&1 &
  echo $! >"$(pid_file "$1-1")"
  recording+=($!)
}

# Without curl, a gateway's cache holds only its start.
read_through_gateway() {
  local security=$work/secure/security
  printf 'Authorization: Bearer %s' "$(<"$security/users/admin.password")" >"$work/header"
  curl --silent --noproxy '*' --max-time 5 --cacert "$security/ca.pem" -H "@$work/header" -d '{"keys": [1, 2, 3, 0]}' \
    "https://127.0.0.1:$((port + 20))/v1/datasets/training/get?[1-1500]" >/dev/null 2>&1 || true
}

# The server rehearses backlogs, overloads and callers that hang up by itself. This adds a neighbour's death.
train() {
  local recording=() cache
  export TARN_CLUSTER=$work/secure/cluster.toml
  start_with_data --servers 3 --secure
  restart_to_record server
  restart_to_record gateway
  tarn local up
  read_through_gateway &
  tarn write training "$work/rows.jsonl"
  kill -9 "$(<"$(pid_file server-2)")"
  wait $!
  tarn get training 1
  kill "${recording[@]}"
  wait "${recording[@]}" || true
  rm -f "$home"/lib/*.aot
  for cache in "$work"/{server,gateway}-*.aot; do
    [[ -f $cache ]] || { cat "$work"/{server,gateway}.log >&2 && return 1; }
    install_file "$cache" "$home/lib/"
  done
}

work=$(CDPATH='' cd -P "$work" && pwd)
unset TARN_CLUSTER
trap clean_up EXIT
for id in {1..100}; do
  echo "{\"id\": $id, \"name\": \"a\"}"
done >"$work/rows.jsonl"
archive_classes
(($# > 0)) || train
