#!/usr/bin/env bash
# What `./tarn test [--json] [CLASS...]` runs, once build/ is up to date. It compiles the tests, and starts lab/runner.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly ARCHIVE=$PWD/build/tests/classes.jsa

format=text
if [[ ${1:-} == --json ]]; then
  format=json
  shift
fi

fail() {
  echo "tarn: $*" >&2
  [[ $format == text ]] || echo '{"ok":false,"passed":0,"failed":0,"skipped":0}'
  exit 1
}

projects=lab/runner
for class; do
  files=$(find ./*/*/src/test/java -name "${class%%#*}.java" \( -name '*Test.java' -o -name '*IT.java' \))
  [[ -n $files ]] || fail "there is no test class named $class"
  for file in $files; do
    projects+=,${file%%/src/test/*}
  done
done

maven=(mvn --quiet --batch-mode --threads 1C -Ptests -DskipTests)
if (($# > 0)); then
  maven+=(--projects "$projects" --also-make)
else
  rm -rf build/tests && mkdir build/tests
  deploy/archive-classes.sh "$ARCHIVE" >"$ARCHIVE.log" 2>&1 &
  scope=-Dsimulation.schedules=250
  [[ -z ${TARN_LONG_TESTS:-} ]] || scope=-Dtarn.rounds=4
  export TARN_TEST_OPTS="$scope ${TARN_TEST_OPTS:-}"
fi
rm -rf ./*/*/target/{clusters,*.classpath}
MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" "${maven[@]}" package >&2 ||
  fail "the tests did not compile; Maven's messages are above."
if (($# == 0)); then
  wait $! || fail "a cluster of one region doesn't work: $(cat "$ARCHIVE.log")"
  export TARN_CLASS_ARCHIVE=$ARCHIVE
fi

mkdir -p build/tests
output=$(mktemp -d "build/tests/$(date +%H%M%S)-XXX")
exec "$JAVA_HOME/bin/java" -Xmx256m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC \
  -cp "$PWD/lab/runner/target/classes:$(cat lab/runner/target/*.classpath)" dev.tarn.runner.Runner "$output" $format "$@"
