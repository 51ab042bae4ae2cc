#!/usr/bin/env bash
# Brings build/ up to date with the sources. ./tarn calls it, with JAVA_HOME set, before every command.
set -euo pipefail
cd "$(dirname "$0")/.."
exec >&2 </dev/null

readonly STAMP=build/.stamp LOCK=build/.lock CLI=tools/cli/target LAB=lab/commands/target

# Folders count too: a deleted source shows as a change of its folder.
is_fresh() {
  [[ -f $STAMP && -z $(find tarn scripts/build.sh deploy/jvm pom.xml ./*/*/pom.xml ./*/*/src/main -newer $STAMP -print -quit) ]]
}

# The kernel drops the lock when its holder dies. macOS has lockf in place of flock.
lock() {
  exec 9>$LOCK
  if command -v flock >/dev/null; then flock 9; else lockf 9; fi
}

# A running node keeps the file that it has open, since a rename doesn't touch that.
replace() {
  cmp -s "$1" "$2" || { cp "$1" build/.incoming && mv -f build/.incoming "$2"; }
}

# Makes the jars of the second folder those of the first.
install_jars() {
  local jar
  for jar in "$1"/*.jar; do
    replace "$jar" "$2/${jar##*/}"
  done
  for jar in "$2"/*.jar; do
    [[ -f $1/${jar##*/} ]] || rm "$jar"
  done
}

is_fresh && exit
if ! command -v mvn >/dev/null; then
  echo "tarn: needs Maven to build, and there is no mvn on the PATH. Install it: apt install maven, or brew install maven."
  exit 1
fi
mkdir -p build/lib/{jvm,lab}
lock
is_fresh && exit

if [[ -f $STAMP ]]; then
  echo "Rebuilding Tarn, as its sources have changed."
else
  echo "Building Tarn. The first build downloads its libraries, which can take a few minutes."
fi
# Stamped with the start, so that an edit made during the build counts as newer.
touch $STAMP.new
# The class of a removed message would stay behind, and break the build.
[[ -f $STAMP && -z $(find core/protocol/src/main/protobuf -newer $STAMP -print -quit) ]] || rm -rf core/protocol/target
rm -rf "${CLI:?}/lib" "${LAB:?}/lib" $CLI/tarn-cli-*.jar $LAB/tarn-lab-*.jar
if ! MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" \
  mvn --quiet --batch-mode --threads 1C --projects lab/commands --also-make -Pdist -Dmaven.test.skip package; then
  echo "tarn: the build failed; Maven's messages are above."
  exit 1
fi
cp $CLI/tarn-cli-*.jar $CLI/lib/
cp $LAB/tarn-lab-*.jar $LAB/lib/
# The lab keeps only what the release lacks.
for file in "$CLI"/lib/*.jar; do
  rm -f "$LAB/lib/${file##*/}"
done
rm -f build/lib/{classes.jsa,*.aot}
install_jars $CLI/lib build/lib
install_jars $LAB/lib build/lib/lab
replace tarn build/tarn
replace LICENSE build/LICENSE
for file in deploy/jvm/*.options; do
  replace "$file" "build/lib/jvm/${file##*/}"
done
mv $STAMP.new $STAMP
