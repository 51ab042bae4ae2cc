#!/usr/bin/env bash
# read-cost.sh BUILD_FOLDER SCRATCH PORT ERASURES...: what a key costs one server, and an embedded reader. See erasure.md.
build=$1 dir=$2 port=$3
shift 3
cost() {
  "$JAVA_HOME/bin/java" -Xmx2g --add-modules jdk.incubator.vector -cp "$build/lib/*" "$(dirname "$0")/ErasureCost.java" "$dir/cluster.toml" "$@" 2>"$dir/errors" || tail -5 "$dir/errors"
}
TARN_CROWDED='' "$build/tarn" local up --regions 1 --dir "$dir" --port "$port" >/dev/null 2>&1
server=$(pgrep -f "server east-server-1 --cluster $dir/")
for erased; do cost "$erased" load; done
for erased; do
  echo "$erased erasures: server $(cost "$erased" server "$server"), embedded $(cost "$erased" embedded "$dir/embedded")"
  rm -rf "$dir/embedded"
done
"$build/tarn" local down --dir "$dir" >/dev/null 2>&1
rm -rf "$dir"
