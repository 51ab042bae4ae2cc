#!/usr/bin/env bash
# Runs the read threads of several builds on one core, in turns of 50 ms, and prints a column for each. It needs four cores and cc.
#   turns.sh get|score "KEYS-A-GET GETS-A-SECOND CONNECTIONS" BUILD...
# A build is a folder with lib/, of release 0.5.0 or later. PORT is the first port to use. See journal/shared-writes.md.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
if [[ $1 == score ]]; then keys=100000 bytes=15360 floats=256; else keys=500000 bytes=1024 floats=0; fi
read -r batch rate connections <<<"$2"
shift 2
mapfile -t cores < <(taskset -pc $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (c = $1; c <= $NF; c++) print c }')
work=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}"; wait; rm -rf "$work"' EXIT
cc -O2 -w -msse4.2 "$here/drive.c" -o "$work/drive" -lm
first=${PORT:-25000}
for build in "$@"; do
  dir=$work/${#pids[@]}
  mkdir "$dir"
  cp "$here/Stand.java" "$dir"
  if compgen -G "$build/lib/tarn-store-0.5*" >/dev/null; then
    sed -i 's/server.rows.Layers/server.delta.Layers/; s/store.base.Base/store.Base/; s/store.stream\./store./
      s/StreamChunkBuilder/FeedChunkBuilder/g; s/BaseReply/BaseFeed/' "$dir/Stand.java"
  fi
  "$JAVA_HOME/bin/javac" -proc:none -d "$dir" -cp "$build/lib/*" "$dir/Stand.java"
  "$JAVA_HOME/bin/java" "@$build/lib/jvm/common.options" "@$build/lib/jvm/server.options" -XX:ActiveProcessorCount=1 -XX:+UseSerialGC \
    -XX:+UseTransparentHugePages -Xms320m -Xmn192m -XX:SurvivorRatio=4 -XX:MaxTenuringThreshold=3 -XX:+AlwaysPreTouch \
    -cp "$dir:$build/lib/*" Stand "$dir" $((first + ${#pids[@]})) "$keys" "$bytes" "$floats" >"$dir/out" &
  pids+=($!)
done
servers=()
for i in "${!pids[@]}"; do
  until grep -q '^up' "$work/$i/out"; do kill -0 "${pids[i]}" && sleep 0.2 || exit 1; done
  thread=$(grep -l tarn-listener "/proc/${pids[i]}"/task/*/comm | tail -1 | cut -d/ -f5)
  taskset -pc "${cores[3]}" "$thread" >/dev/null
  servers+=("$((first + i)):$thread")
done
drive() { taskset -c "${cores[1]},${cores[2]}" "$work/drive" "$keys" "$batch" "$1" "$connections" 4 "$floats" "${servers[@]}"; }
for warming in $((rate / 6)) "$rate" "$rate"; do drive "$warming" >/dev/null; done
for _ in 1 2 3; do drive "$rate"; done
