#!/usr/bin/env bash
# build.sh FOLDER ARGUMENTS-OF-layout.py makes all that the machines need: this checkout's Tarn, with a drill whose push many machines
# write, and the cluster's files. See README.md.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../../..
home=$1/tarn files=$1/cluster
shift
"$root/tarn" --version
rm -rf "$home" "$files" && mkdir -p "$home" && cp -rL "$root/build/tarn" "$root/build/lib" "$home"
work=$(mktemp -d)
sed 's/SharedRun.push(plan.data(), .*/SplitPush.lead(client, plan.data());/' \
  "$root/lab/verify/src/main/java/dev/tarn/verify/drill/Conductor.java" >"$work/Conductor.java"
"$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$home/lib/*:$home/lib/lab/*" -d "$work/classes" "$work/Conductor.java" "$here/SplitPush.java"
"$JAVA_HOME/bin/jar" --update --file "$home"/lib/lab/tarn-verify-*.jar -C "$work/classes" .
rm -r "$work"
cp "$here/machine.py" "$(dirname "$files")"
python3 "$here/layout.py" "$files" "$@"
"$home/tarn" --cluster "$files/cluster.toml" security init >/dev/null
"$home/tarn" --cluster "$files/cluster.toml" --json bench drill faults "$files/plan.toml" >"$files/faults.json"
