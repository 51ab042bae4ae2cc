# The rig of [lean links](../../lean-links.md)

Variants of the server or the client take turns on the same cores. `WORK` names a folder with `bin`, `cls`, `tmp`, `certs`, and a copy of
`build/` for each variant, such as `old` and `new`. The C programs need OpenSSL 3.1 or later, and Python needs redis-py. The scripts use cores 5 to 9.

    for p in floor drive; do cc -O2 -w -msse4.2 $p.c -o $WORK/bin/$p -lssl -lcrypto -lm -lpthread; done
    cc -O2 -shared -fPIC cubic.c -o $WORK/bin/cubic.so
    javac -proc:none -d $WORK/cls -cp "$WORK/new/lib/*" *.java
    java -cp "$WORK/cls:$WORK/new/lib/*" Wide $WORK/certs

A server trial is: keys a message, messages a second (or minus the number in flight), turns, ms a turn, and 1 if the driver may sleep. The first only warms up.

    python3 server.py valkey,old,new,old+loop,c-epoll-gcm "1 -32 7 400 0" "1 -64 16 50 0" "1 16000 16 100 1"
    BYTES=1024 KEYS=200000 CONNS=16 python3 server.py valkey,old,new,valkey-plain,old-plain,new-plain "50 -16 7 400 0" "50 -16 20 50 0"
    IDLE=0 bash card.sh valkey,old,new,c-epoll-gcm,c-epoll-gcm+zero=1 "1 -32 6 400 0" "1 -64 14 300 0"
    python3 client.py 15360 30 0,5000 501+b=old,501+b=new

`card.sh` needs root, and changes only its own network namespaces. `zero=1` reuses its buffers without waiting, which garbles replies of two keys.
The patches are for measuring only, and `own-records.patch` is unsafe. Their switches are `+own`, `+raw`, `+ahead`, `+nettyreads`, `+nettywrites` and `+timers`. `alarm.c` is the model of [the alarm](../../core-alarm.md).
