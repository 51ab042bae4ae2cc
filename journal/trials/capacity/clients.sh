#!/usr/bin/env bash
# Runs this checkout's `bench clients` against the product in the current folder, which `./tarn --version` has built.
# Usage: clients.sh PART... [OPTION...]. The last line has each episode's figures.
set -euo pipefail
instrument=$(cd "$(dirname "$0")/../../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -rL build "$copy/build"
mkdir "$copy/classes"
bench=$instrument/lab/bench/src/main/java/dev/tarn/bench
jspecify=$(echo "$copy"/build/lib/jspecify-*.jar)
"$JAVA_HOME/bin/javac" -proc:none -nowarn -d "$copy/classes" -cp "$jspecify:$copy/build/lib/*:$copy/build/lib/lab/*" \
  "$bench"/{Load,peers/Meters}.java "$bench"/clients/{ClientsBench,ClientRig,Episode,GetCost,Scorecard,Sustained}.java
"$JAVA_HOME/bin/jar" --update --file "$copy"/build/lib/lab/tarn-bench-*.jar -C "$copy/classes" .
"$copy/build/tarn" bench clients --regions 1 --json "$@" >"$copy/figures.json"
python3 - "$copy/figures.json" <<'PYTHON'
import json, sys
figures = json.load(open(sys.argv[1]))
print(" | ".join(
    f"{one['name']}: {one['crowd']['failed']} of {one['crowd']['count']} failed, p99 {one['crowd']['p99_ms']:.1f} ms,"
    f" {one['micros_per_get']:.0f} us" + (f" ({one['before']['micros_per_get']:.0f} before)" if one.get("before") else "")
    + f", stolen {100 * one['stolen']:.1f}%"
    for one in figures["episodes"]))
print("failed in all:", figures.get("failed", "-"))
PYTHON
