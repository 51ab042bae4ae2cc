#!/usr/bin/env bash
# Makes a release in dist/: the archive, and a Maven repository with the client and the Spark source.
# Needs JAVA_HOME set to a JDK 25. Nothing of Tarn's goes into the local Maven repository.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
jars=(build/lib/tarn-cli-*.jar)
version=${jars[0]##*/tarn-cli-}
name=tarn-${version%.jar}

rm -rf dist
mkdir -p "dist/$name"
cp -R build/{tarn,lib,LICENSE} README.md CHANGELOG.md deploy docs "dist/$name"
git ls-files -z examples python | tar --null -T - -cf - | tar -xf - -C "dist/$name"
tar -czf "dist/$name.tar.gz" -C dist "$name"
rm -r "dist/${name:?}"

# The Spark source's tests use the test cluster, so its modules are built too, and then left out.
mvn --quiet --batch-mode --projects client,push,spark --also-make -Dmaven.test.skip -Dmaven.install.skip \
  "-DaltDeploymentRepository=release::file:$PWD/dist/maven" source:jar-no-fork deploy
rm -r dist/maven/dev/tarn/tarn-{local,memory-log,testing}
echo "Made dist/$name.tar.gz and dist/maven"
