#!/usr/bin/env bash
# Makes a release in dist/: the archive, the lab's archive, and a Maven repository with the Java clients.
# Needs JAVA_HOME set to a JDK 25. No jar is installed in the local Maven repository.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
jars=(build/lib/tarn-cli-*.jar)
version=${jars[0]##*/tarn-cli-}
name=tarn-${version%.jar}
lab=tarn-lab-${version%.jar}

rm -rf dist
mkdir -p "dist/$name" "dist/$lab/lab/bench"
cp -R build/{tarn,lib,LICENSE} "dist/$lab"
cp -R lab/bench/workloads "dist/$lab/lab/bench"
cp -R build/{tarn,lib,LICENSE} "dist/$name"
rm -r "dist/$name/lib/lab"
# A class archive fits only the JDK and the folder that it was made with.
rm -f dist/*/lib/{classes.jsa,*.aot}
# Only tracked files, since keys may have been made under deploy/.
git ls-files -z README.md CHANGELOG.md deploy docs examples journal 'lab/*.md' | tar --null -T - -cf - | tar -xf - -C "dist/$name"
(cd clients && git ls-files -z python ':!python/check' | tar --null -T - -cf -) | tar -xf - -C "dist/$name"
# The archive has no build folders, and its clients are at the top.
find "dist/$name"/{docs,examples} -name '*.md' \
  -exec perl -pi -e 's|build/lib/|lib/|g; s|clients/spark/target/|spark/|g; s|clients/python(?!/check)(?!\.md)|python|g' {} +

# Modules that only their tests need are built too, and then left out.
mvn --quiet --batch-mode --projects clients/java,clients/reader,clients/embedded,clients/push,clients/spark \
  --also-make -Dmaven.test.skip -Dmaven.install.skip \
  "-DaltDeploymentRepository=release::file:$PWD/dist/maven" source:jar-no-fork deploy
rm -r dist/maven/dev/tarn/tarn-{known-bugs,local,memory-log,testing}

mkdir "dist/$name/spark"
cp "clients/spark/target/tarn-spark-$version" "dist/$name/spark"
for folder in "$name" "$lab"; do
  tar -czf "dist/$folder.tar.gz" -C dist "$folder"
  rm -r "dist/${folder:?}"
done
echo "Made dist/$name.tar.gz, dist/$lab.tar.gz and dist/maven"
