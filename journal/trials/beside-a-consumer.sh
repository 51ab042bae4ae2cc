#!/usr/bin/env bash
# beside-a-consumer.sh PARTS WORKLOAD [--set ...]: a workload's p99 on one region of six servers, beside a consumer in so many parts, or 0 for none.
set -u
parts=$1 workload=$2 dir=$(mktemp -d)
shift 2
./tarn local up --dir "$dir" --regions 1 --servers "${SERVERS:-6}" --port "${PORT:-26500}" >/dev/null 2>&1
if ((parts)); then
  java --enable-native-access=ALL-UNNAMED -cp 'build/lib/*' journal/trials/FollowChanges.java "$dir/cluster.toml" "$parts" >"$dir/consumer" 2>/dev/null &
fi
./tarn bench "lab/bench/workloads/$workload.toml" --cluster "$dir/cluster.toml" --json "$@" 2>"$dir/log" |
  python3 -c 'import json, sys; r = json.load(sys.stdin); print("p99", [round(w["p99_ms"], 2) for w in r["windows"]], "wrong", r["wrong_reads"], {k: [w[k] for w in r["windows"]] for k in r["windows"][0] if "writes" in k or "failed" in k})' || tail -3 "$dir/log"
if ((parts)); then
  kill $! 2>/dev/null
  cat "$dir/consumer"
fi
./tarn local down --dir "$dir" >/dev/null 2>&1
rm -rf "$dir"
