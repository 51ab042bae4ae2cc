# The tools of [a read thread's stalls](../../stalls.md)

Run them beside `tarn bench ladder`, with `CORE` the server's core and `CORES` all of the benchmark's.

    perf record -k monotonic -e sched:sched_switch -e sched:sched_waking --filter 'comm ~ "tarn-listener*"' -C CORES sleep 32
    perf script -F cpu,time,event,trace | python3 holes.py

    perf record -k monotonic -e cpu-clock/period=250000/ -e page-faults/period=1/ -e sched:sched_switch -e syscalls:sys_enter_sendto -C CORE sleep 32
    jcmd PID Compiler.perfmap; perf script -F comm,cpu,time,event,trace,ip,sym,dso | python3 backlogs.py

`holes.py` lists who had the core while the read thread waited. `backlogs.py` profiles the spells in which it never slept, against the rest.

`fresh.c` shows what [a fresh huge page](../../fresh-pages.md) costs at the moment. `slow-host.c` models a slow host while the file `$SLOW_WHILE` exists, and keeps its own files in `$WORK`.
With `pages.patch`, which is for measuring only, `NO_SPARES=1` turns spares off, and a file `$WORK/huge` or `$WORK/small` overrides the server's choice of pages.

`Exp.java` lets variants of the read path take turns inside one real server, which resolves about 1% in a minute on a crowded machine. Copy it into `core/protocol`, and apply
`parts.patch`, which is for measuring only. Write `0 0 0 1 2` to `$WORK/exp.ctl` to compare the bits 0, 1 and 2 without stalls. Any later change of that file puts the result in `$WORK/exp.out`.
Name all variants in the file before the server starts, or their first use throws compiled code away.
