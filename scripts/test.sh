#!/usr/bin/env bash
# What `./tarn test [--json] [CLASS...]` runs, once build/ is up to date for the end-to-end tests.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")/.."

readonly LOG=build/test.log

json=false
exec 3>&1
if [[ ${1:-} == --json ]]; then
  json=true
  shift
  exec >&2
fi

# A module's tests may start a cluster, so modules run side by side only on a large machine.
maven=(mvn --batch-mode --no-transfer-progress --fail-at-end --threads $((1 + $(nproc 2>/dev/null || echo 1) / 8)))
# Classes tagged "long" run in CI, and when they are named.
scope=-DexcludedGroups=long
[[ -z ${TARN_LONG_TESTS:-} ]] || scope=-Dtarn.rounds=4
status=0

lint_scripts() {
  if command -v shellcheck >/dev/null; then
    shellcheck tarn .ci/run scripts/*.sh clients/python/check
  else
    echo "Skipping the check of shell scripts: shellcheck is not installed."
  fi
}

check_alerts() {
  if command -v promtool >/dev/null; then
    promtool check rules deploy/prometheus/alerts.yml && promtool test rules deploy/prometheus/alerts-test.yml
  else
    echo "Skipping the check of alert rules: promtool is not installed."
  fi
}

test_everything() {
  check_alerts || status=1
  lint_scripts || status=1
  clients/python/check || status=1
  "${maven[@]}" --quiet spotless:check || status=1
  # Error Prone sees only what is compiled again.
  rm -rf ./*/*/target/classes ./*/*/target/test-classes
  "${maven[@]}" -Plint $scope -Dmaven.test.failure.ignore verify | tee $LOG || status=1
  # Warnings, failed tests and crashed test JVMs fail the run here, as Maven would skip the modules that come after.
  if grep -E '^\[(WARNING\] .*\.java:|ERROR\])' $LOG; then status=1; fi
  [[ -n ${TARN_LONG_TESTS:-} ]] || echo "The long scenarios were left out. TARN_LONG_TESTS=1 adds them."
}

test_classes() {
  local class file modules='' unit=None end_to_end=None
  for class; do
    file=$(find ./*/*/src/test -name "${class%%#*}.java" -print -quit)
    [[ -n $file ]] || { echo "tarn: there is no test class named $class" >&2 && exit 1; }
    modules+=,${file%%/src/test/*}
    if [[ $file == *IT.java ]]; then end_to_end+=,$class; else unit+=,$class; fi
  done
  "${maven[@]}" --quiet --projects "${modules#,}" --also-make "-Dtest=$unit" "-Dit.test=$end_to_end" \
    -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false verify || status=1
}

# How often a pattern occurs in the JUnit reports.
count() {
  cat /dev/null ./*/*/target/{surefire,failsafe}-reports/TEST-*.xml | grep -cE "^ *<$1[ />]" || true
}

rm -rf ./*/*/target/{surefire-reports,failsafe-reports,clusters}
if (($# == 0)); then test_everything; else test_classes "$@"; fi

failed=$(count '(failure|error)')
skipped=$(count skipped)
passed=$(($(count testcase) - failed - skipped))
known=$(cat /dev/null ./*/*/target/{surefire,failsafe}-reports/TEST-*.xml | grep -c 'Known bug ' || true)
((passed + known > 0 && failed == 0)) || status=1
((status == 0 || failed > 0)) || echo "No test failed, but a linter or the build did, or no test ran: see above."
if $json; then
  ok=false
  ((status != 0)) || ok=true
  echo "{\"ok\":$ok,\"passed\":$passed,\"failed\":$failed,\"skipped\":$skipped}" >&3
else
  echo "$passed passed, $failed failed, $skipped skipped"
fi
exit $status
