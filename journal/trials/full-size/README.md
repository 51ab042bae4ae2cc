# The drill on separate machines

[The drill](../../../lab/fault-tests.md#the-drill) with TLS, a push that many machines write, an echo beside it, and samples of every machine.
It needs Linux, JDK 25 in `JAVA_HOME`, Python 3.11 and `tarn`'s usual tools. Each machine has a number from 0, and a host name made from that.

1. Make the files. The last line says how many machines of each kind it takes, in the order of their numbers. Within a kind, east's come first, then central's and west's. The conductor is in east.

       journal/trials/full-size/build.sh FOLDER --plan lab/verify/drills/many-machines.toml --host 'host{}' --data /data

2. Copy `FOLDER` to every machine, set the delays between the regions, and run this on each. Second 0 is a Unix time, the same on all, and about 8 minutes ahead.
   It starts the machine's nodes, pushes, runs the load, makes the machine's own faults, packs its samples into `RESULTS` and ends its processes, 2 minutes after the plan's last second.

       python3 FOLDER/machine.py FOLDER/cluster NUMBER RESULTS whole SECOND-0

3. Copy each machine's `RESULTS` into a folder of its own under `ALL`, and judge them. The first command gives the verdict, the second the floor beside each window, and the third where the time went.

       FOLDER/tarn/tarn --cluster FOLDER/cluster/cluster.toml bench drill check FOLDER/cluster/plan.toml ALL
       FOLDER/tarn/tarn bench merge ALL/*/echo.json
       python3 journal/trials/full-size/report.py ALL

| Size | Arguments of `build.sh` | Machines |
|---|---|---|
| 3 × 300 | `--plan lab/verify/drills/many-machines.toml --logs 9` | 151 of 4 cores |
| 3 × 300, for timing | `--plan journal/trials/full-size/calm.toml --logs 9` | The same |
| 3 × 99, for two builds in turn | `--plan journal/trials/full-size/third.toml --servers 99 --server-machines 9` | 49 of 4 cores |
| 3 × 1,500 | `--plan journal/trials/full-size/full-size.toml --servers 1500 --server-machines 48 --logs 12` | 253 of 8 cores |
| 3 × 4, to try the scripts | `--plan journal/trials/full-size/small.toml --servers 4 --server-machines 4 --logs 1 --host 127.0.0.1{}` | 22, as processes of one machine, with `TARN_CROWDED=1` |

In place of `whole`, its steps can be run one by one: `start`, `prepare`, `drill SECOND-0`, `pack` and `stop`. `look` prints how a machine stands. `profile NAME SECONDS` records where a process spends its CPU, and `java Hottest.java FILE` sums that up.
