#!/usr/bin/env bash
# Stores a cluster of a release in lab/upgrade, for the upgrade tests: scripts/make-fixture.sh COMMIT FORMAT
# It needs faketime, and JAVA_HOME. Run it once for each release, when that is made.
set -euo pipefail
cd "$(dirname "$0")/.."

release=$(scripts/build-release.sh "$1")
mvn --quiet --batch-mode -Ptests -DskipTests --projects lab/upgrade --also-make package
cd lab/upgrade
"$JAVA_HOME/bin/java" @../../scripts/test.options -cp "target/test-classes:$(cat target/*.classpath)" \
  dev.tarn.upgrade.MakeFixture "$release" "$2"
