#!/usr/bin/env bash
# Builds an earlier release in the user's cache, and prints that checkout's path: scripts/build-release.sh COMMIT
set -euo pipefail
cd "$(dirname "$0")/.."

folder=${XDG_CACHE_HOME:-$HOME/.cache}/tarn/release-$1
if [[ ! -f $folder/.complete ]]; then
  rm -rf "$folder"
  mkdir -p "$folder"
  git archive "$1" | tar -xf - -C "$folder"
  "$folder/tarn" --version >&2
  # Maven needs the JDK that the launcher has found.
  JAVA_HOME=$(TARN_JAVA_OPTS=-XshowSettings:properties "$folder/tarn" --version 2>&1 | sed -n 's/^ *java.home = //p')
  export JAVA_HOME
  if [[ -d $folder/clients/spark ]]; then
    mvn --quiet --batch-mode --file "$folder/pom.xml" --projects clients/spark --also-make -Dmaven.test.skip package >&2
  fi
  touch "$folder/.complete"
fi
echo "$folder"
