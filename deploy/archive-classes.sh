#!/usr/bin/env bash
# Archives the classes that nodes and commands load, so that servers and short commands start in about half the time.
# It runs a small cluster on the loopback address for about 20 s, and writes lib/classes.jsa, or the file given.
# Run it again after moving or upgrading Tarn or the JDK: the JVM ignores an archive that doesn't fit.
set -euo pipefail

home=$(CDPATH='' cd -P "$(dirname "$0")/.." && pwd)
[[ ! -f $home/pom.xml ]] || home+=/build
archive=${1:-$home/lib/classes.jsa}
work=$(mktemp -d "$(dirname "$archive")/training-XXX")
unset TARN_REGION TARN_USER
export TARN_CLUSTER=$work/cluster.toml TARN_OWNER_PID=$$ TARN_JAVA_OPTS=-XX:DumpLoadedClassList=$work/%p.classes
trap 'rm -rf "$work"' EXIT

rehearse() {
  # Below the ports that the tests' clusters choose from.
  "$home/tarn" local up --regions 1 --port $((8200 + $$ % 40 * 20)) &&
    "$home/tarn" dataset create training --key id --partitions 1 &&
    "$home/tarn" push training "$work/rows.jsonl" &&
    "$home/tarn" write training "$work/rows.jsonl" &&
    "$home/tarn" get training 1
}

echo '{"id": 1, "name": "a"}' >"$work/rows.jsonl"
status=0
rehearse || status=1
"$home/tarn" local down
((status == 0))

# The ids differ between the lists. Resolving the constant pools (@cp) takes longer than it saves.
sed -E '/^(#|@cp)/d; / source: /d; s/ id: [0-9]+$//' "$work"/*.classes | awk '!seen[$0]++' >"$work/all"
# The launcher knows the JDK and the class path. With these flags the JVM only writes the archive.
cd "$work"
TARN_CLASS_ARCHIVE=classes.jsa TARN_JAVA_OPTS='-Xshare:dump -XX:SharedClassListFile=all' "$home/tarn" version
# A node that starts meanwhile finds the old file or the new one, and never a part.
chmod a+r classes.jsa
mv -f classes.jsa "../${archive##*/}"
