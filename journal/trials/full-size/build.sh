#!/usr/bin/env bash
# build.sh CHECKOUT FOLDER copies a built Tarn to FOLDER, with a drill whose push many machines write.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$2" && rm -rf "$2/lib" && cp -r "$1/build/tarn" "$1/build/lib" "$2"
work=$(mktemp -d)
sed 's/SharedRun.push(plan.data(), .*/SplitPush.lead(client, plan.data());/' \
  "$1/lab/verify/src/main/java/dev/tarn/verify/drill/Conductor.java" >"$work/Conductor.java"
javac -nowarn -proc:none -cp "$2/lib/*:$2/lib/lab/*" -d "$work/classes" "$work/Conductor.java" "$here/SplitPush.java"
jar --update --file "$2"/lib/lab/tarn-verify-*.jar -C "$work/classes" .
rm -r "$work"
