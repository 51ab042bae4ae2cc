#!/usr/bin/env bash
# Writes an archive of the classes that nodes and commands load, to the file given. A JVM that maps it starts on half
# the CPU. Making it takes about 20 s, which only a whole test run repays. See journal/test-runner.md.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d "$PWD/build/training-XXX")
export TARN_CLUSTER=$work/cluster.toml TARN_OWNER_PID=$$ TARN_JAVA_OPTS=-XX:DumpLoadedClassList=$work/%p.classes
trap 'rm -rf "$work"' EXIT

rehearse() {
  # Below the ports that the tests' clusters choose from.
  build/tarn local up --regions 1 --port $((8200 + $$ % 40 * 20)) &&
    build/tarn dataset create training --key id --partitions 1 &&
    build/tarn push training "$work/rows.jsonl" &&
    build/tarn write training "$work/rows.jsonl" &&
    build/tarn get training 1
}

echo '{"id": 1, "name": "a"}' >"$work/rows.jsonl"
status=0
rehearse || status=1
build/tarn local down
((status == 0))

# The ids differ between the lists. Resolving the constant pools (@cp) takes longer than it saves.
sed -E '/^(#|@cp)/d; / source: /d; s/ id: [0-9]+$//' "$work"/*.classes | awk '!seen[$0]++' >"$work/all"
first=("$PWD"/build/lib/tarn-broker-*.jar)
"$JAVA_HOME/bin/java" -Xshare:dump -Xlog:disable -Xlog:all=error --enable-native-access=ALL-UNNAMED \
  "-XX:SharedClassListFile=$work/all" "-XX:SharedArchiveFile=$1" -cp "${first[0]}:$PWD/build/lib/*"
