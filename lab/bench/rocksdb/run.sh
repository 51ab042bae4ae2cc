#!/usr/bin/env bash
# Runs the "updates" step of `tarn bench dense` on RocksDB, which is no part of Tarn's build.
# Usage: run.sh DIR [GIGABYTES], where DIR is on the disk to measure.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$here/../../..
mkdir -p "$1"
work=$(mktemp -d "$(realpath "$1")/tarn-rocksdb-XXXXXX")
trap 'rm -rf "$work"' EXIT

"$root/tarn" --version >/dev/null
mvn --quiet --batch-mode --non-recursive --file "$root/pom.xml" dependency:copy \
  -Dartifact=org.rocksdb:rocksdbjni:11.8.1:jar:linux64 -DoutputDirectory="$work/lib"
path="$work/lib/*:$root/build/lib/*:$root/build/lib/lab/*"
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
"${bin}javac" -cp "$path" -d "$work/classes" "$here"/*.java
"${bin}java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseZGC -Xms3g -Xmx3g \
  -cp "$work/classes:$path" RocksDbRun "$work/db" "${2:-4}"
