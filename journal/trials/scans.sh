#!/usr/bin/env bash
# Times verify, and an export in parts, on one region.
# Usage: scans.sh TARN DIR PORT SERVERS MEGABYTES PARTS...
set -euo pipefail
tarn=$1 dir=$2 port=$3 servers=$4 megabytes=$5
shift 5
export TARN_CLUSTER=$dir/cluster/cluster.toml
mkdir "$dir"
trap '"$tarn" local down --dir "$dir/cluster" >/dev/null 2>&1; rm -rf "$dir"' EXIT
TARN_CROWDED='' "$tarn" local up --regions 1 --servers "$servers" --dir "$dir/cluster" --port "$port" >/dev/null 2>&1
head -c $((megabytes * 750000)) /dev/urandom | base64 -w 15000 |
  awk '{ print "{\"id\":" NR ",\"text\":\"" $0 "\"}" }' >"$dir/rows.jsonl"
"$tarn" dataset create rows --key id --partitions $((8 * servers)) >/dev/null
"$tarn" push rows "$dir/rows.jsonl" >/dev/null 2>&1
rm "$dir/rows.jsonl"

ticks() {
  for file in "$dir"/cluster/pids/*server*.pid; do
    awk '{ print $14 + $15 }' "/proc/$(awk '{ print $1; exit }' "$file")/stat"
  done
}

timed() {
  local start=$EPOCHREALTIME
  ticks >"$dir/before"
  "$@" >"$dir/out" 2>&1 || { cat "$dir/out" && exit 1; }
  ticks | paste - "$dir/before" | awk -v what="$servers servers, $megabytes MB, $*" -v from="$start" -v to="$EPOCHREALTIME" '
    { used = ($1 - $2) / 100; all += used; if (used > most) most = used }
    END { printf "%s: %.1f s; servers used %.1f CPU-s, the busiest %.1f\n", what, to - from, all, most }'
}

verify() {
  "$tarn" verify rows
}

export_parts() {
  seq "$1" | xargs -P "$1" -I{} "$tarn" export rows "$dir/part-{}.backup" --of-version 1 --part "{}/$1"
}

timed verify
timed verify
for parts in "$@"; do
  timed export_parts "$parts"
  du -cm "$dir"/part-*.backup | tail -1
  rm "$dir"/part-*.backup
done
