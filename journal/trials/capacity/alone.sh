#!/usr/bin/env bash
# Usage, from a checkout with its history: alone.sh BUILD-OF-048debf39 KIND:BUILD...
# KIND is dip, burst or surge. BUILD is old, A (the rests), B (leaving a silent server) or C (quick refusals and the pile).
set -euo pipefail
here=$PWD/journal/trials/capacity
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp -rL "$1" "$work/build"
shift
path="$work/build/lib/*:$work/build/lib/lab/*"
old() { mkdir -p "$work/src-$1" "$work/$1" && git archive 048debf39 "${@:2}" | tar -x -C "$work/src-$1"; }
compile() { "$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$path" -d "$work/$1" "${@:2}"; }
for cure in 'B:Move a call off a silent server' 'C:End quick refusals with the overload'; do
  name=${cure%%:*}
  old "$name" clients/java/src/main
  git show "$(git log -1 --format=%h --grep="^${cure#*:}")" -- clients/java/src/main | patch -s -p1 -F3 -d "$work/src-$name"
  compile "$name" "$work/src-$name"/clients/java/src/main/java/dev/tarn/client/{read,route,overload}/*.java
done
old server nodes/server/src/main
server=$work/src-server/nodes/server/src/main/java/dev/tarn/server
sed -i 's/ByteBuf reply = read.answer(nowMs);/dev.tarn.server.Pace.spend(); &/' "$server/read/ReadService.java"
sed -i 's/requireNonNull(turn).setShedding/dev.tarn.server.Pace.cutoff = cutoff; &/' "$server/read/Admission.java"
sed -i 's/^    long dueNanos(.*/    dev.tarn.protocol.get.Rests now; List<dev.tarn.protocol.get.Rests> nows = new java.util.ArrayList<>();\
&\
        if (now == null) nows.add(now = new dev.tarn.protocol.get.Rests(() -> RestingGets.neediest(threads.get()), nows, cores, nowNanos));\
        long due = now.dueNanos(nowNanos, workedNanos, Pace.cutoff, queueAtDisk), before = before(nowNanos, workedNanos, shedding, queueAtDisk);\
        return Pace.newRests ? due : before; }\
    long before(long nowNanos, long workedNanos, boolean shedding, boolean queueAtDisk) {/' "$server/Rests.java"
sed 's/turns.cutoff()/0/' nodes/server/src/main/java/dev/tarn/server/RestingGets.java >"$server/RestingGets.java"
compile server "$server"/{Rests,RestingGets,read/ReadService,read/Admission}.java "$here/Pace.java" core/protocol/src/main/java/dev/tarn/protocol/get/Rests.java
"$JAVA_HOME/bin/jar" --update --file "$work"/build/lib/tarn-server-*.jar -C "$work/server" .
compile driver "$here/Alone.java"
PACE=$work/pace "$JAVA_HOME/bin/java" -Xmx2g "-Dtarn.home=$work/build" -cp "$work/driver:$path" dev.tarn.bench.clients.Alone "$work" "$@"
