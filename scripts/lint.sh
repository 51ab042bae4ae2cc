#!/usr/bin/env bash
# Checks the Java sources, the shell scripts and the alert rules. `./tarn test` runs it beside the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

status=0

if command -v promtool >/dev/null; then
  promtool check rules deploy/prometheus/alerts.yml && promtool test rules deploy/prometheus/alerts-test.yml || status=1
else
  echo "Skipping the check of alert rules: promtool is not installed."
fi

if command -v shellcheck >/dev/null; then
  shellcheck tarn .ci/run scripts/*.sh deploy/*.sh clients/python/check || status=1
else
  echo "Skipping the check of shell scripts: shellcheck is not installed."
fi

# Error Prone sees only what is compiled again, so it compiles into folders of its own, which the tests don't use.
maven=(mvn --batch-mode --no-transfer-progress --fail-at-end --threads 2 -Dtarn.target=target/lint)
export MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m -XX:+UseSerialGC ${MAVEN_OPTS:-}"
rm -rf ./*/*/target/lint
"${maven[@]}" --quiet spotless:check || status=1
output=$("${maven[@]}" -Plint test-compile 2>&1) || { status=1 && tail -n 20 <<<"$output"; }
if grep -E -A2 '^\[(WARNING\] .*\.java:|ERROR\])' <<<"$output"; then status=1; fi
exit $status
