#!/usr/bin/env bash
# Makes a release in dist/: the archive, and a Maven repository with the client, the embedded reader and the Spark source.
# Needs JAVA_HOME set to a JDK 25. No jar is installed in the local Maven repository.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
jars=(build/lib/tarn-cli-*.jar)
version=${jars[0]##*/tarn-cli-}
name=tarn-${version%.jar}

rm -rf dist
mkdir -p "dist/$name"
cp -R build/{tarn,lib,LICENSE} "dist/$name"
# Only tracked files, since keys may have been made under deploy/.
git ls-files -z README.md CHANGELOG.md deploy docs examples | tar --null -T - -cf - | tar -xf - -C "dist/$name"
(cd clients && git ls-files -z python ':!python/check' | tar --null -T - -cf -) | tar -xf - -C "dist/$name"
# The archive has no build folders, and its clients are at the top.
find "dist/$name"/{docs,examples} -name '*.md' \
  -exec perl -pi -e 's|build/lib/|lib/|g; s|clients/spark/target/|spark/|g; s|clients/python(?!/check)|python|g' {} +

# Modules that only their tests need are built too, and then left out.
mvn --quiet --batch-mode --projects clients/java,clients/reader,clients/embedded,clients/push,clients/spark \
  --also-make -Dmaven.test.skip -Dmaven.install.skip \
  "-DaltDeploymentRepository=release::file:$PWD/dist/maven" source:jar-no-fork deploy
rm -r dist/maven/dev/tarn/tarn-{local,memory-log,testing}

mkdir "dist/$name/spark"
cp "clients/spark/target/tarn-spark-$version" "dist/$name/spark"
tar -czf "dist/$name.tar.gz" -C dist "$name"
rm -r "dist/${name:?}"
echo "Made dist/$name.tar.gz and dist/maven"
