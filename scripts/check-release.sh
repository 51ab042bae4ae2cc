#!/usr/bin/env bash
# Tries the committed tree as its users will, outside the checkout. Needs JAVA_HOME set to a JDK 25, and spark-submit.
# Spark 4.1 does not start on that JDK, so its conf/spark-env.sh must set JAVA_HOME to a JDK 17 or 21.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

echo "== The demo, from a fresh clone"
git clone --quiet "file://$checkout" clone
clone/tarn demo

echo "== The demo, from the archive, with the clone gone and an empty environment"
clone/scripts/package.sh
mv clone/dist .
rm -rf clone
tar -xzf dist/tarn-[0-9]*.tar.gz
env -i PATH=/usr/bin:/bin "JAVA_HOME=$JAVA_HOME" "HOME=$work" "TARN_CROWDED=${TARN_CROWDED:-1}" tarn-*/tarn demo

echo "== The archive's links"
# ManualLinksTest checks their headings, but in the checkout, which has more files.
find tarn-*/ -name '*.md' -exec perl -MFile::Basename -ne '
  -e dirname($ARGV) . "/$_" or die "$ARGV links to $_, which the archive lacks\n" for /]\((?!\w+:)([^)#\s]+)/g' {} +

echo "== The lab, from its own archive alone"
[[ -z $(find tarn-*/ -name 'tarn-lab-*' -o -name 'tarn-bench-*' -o -name 'tarn-verify-*') ]]
[[ $(cd tarn-*/ && ./tarn chaos 2>&1) == *tarn-lab-*.tar.gz* ]]
mkdir lab
tar -xzf dist/tarn-lab-*.tar.gz -C lab --strip-components 1
(cd lab && TARN_CROWDED=${TARN_CROWDED:-1} TARN_JAVA_OPTS='-Xms64m -Xmx1g' ./tarn bench lab/bench/workloads/100x256B.toml \
  --servers 1 --set keys=1000 --set reads_per_second=50 --set warmup_seconds=1 --set seconds=2)

echo "== The examples, from the archive, as their page prints them"
# shellcheck disable=SC2016 # The backticks are Markdown's.
examples=$(sed -n '/^```sh$/,/^```$/{/^```/!p;}' tarn-*/examples/README.md)
(cd tarn-*/ && HOME=$work PATH=$JAVA_HOME/bin:$PATH \
  bash -ec "trap './tarn local down' ERR; $examples") | tee examples.log
grep -q 'key 17 is {"connections":3}' examples.log

echo "== A separate project, against the Maven artifacts"
# A local repository of its own, which shares the downloads of other libraries but can hold no earlier Tarn.
mkdir -p repository/dev
for group in "$HOME"/.m2/repository/* "$HOME"/.m2/repository/dev/*; do
  relative=${group#"$HOME"/.m2/repository/}
  [[ ! -d $group || $relative == dev || $relative == dev/tarn ]] || ln -s "$group" "repository/$relative"
done
mvn --quiet --batch-mode "-Dmaven.repo.local=$work/repository" "-Dtarn.repository=file:$work/dist/maven" \
  --file tarn-*/examples/pom.xml package
ls tarn-*/examples/target/classes/{Members,SparkPush}.class
echo "The release works."
