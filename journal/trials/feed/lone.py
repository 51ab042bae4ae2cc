#!/usr/bin/env python3
"""lone.py SERVERS PARTITIONS RATE: CPU and wake-ups of three regions when idle, for each lone write, and for each partition of a push.

A region's servers share one process. OPTS has more flags for all JVMs."""
import collections, re
from rig import *

servers, partitions, rate = map(int, sys.argv[1:])
opts = os.environ.get("OPTS", "")


def threads():
    cpu, wakes = collections.Counter(), collections.Counter()
    for pid, role in {process.pid: name.split("-")[1] for name, process in rig.procs.items()}.items():
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            try:
                key = role, re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
                if "Compiler" not in key[1]:
                    cpu[key] += int((task / "schedstat").read_text().split()[0]) / 1e6
                    wakes[key] += int(re.search(r"\nvoluntary\S+\s+(\d+)", (task / "status").read_text())[1])
            except OSError:
                pass
    return cpu, wakes, time.time()


def measure(name, step, count=None, beyond=({}, {})):
    """Prints what each of `count` things costs beyond the given rates, or else each second. Returns the step's own rates."""
    before, _, after = threads(), step(), threads()
    took = after[2] - before[2]
    rates = [{key: (value - before[i][key]) / took for key, value in after[i].items()} for i in (0, 1)]
    cpu, wakes = ({key: (value - beyond[i].get(key, 0)) * took / (count or took) for key, value in rates[i].items()} for i in (0, 1))
    print(f"{time.strftime('%T')} {name}: {sum(cpu.values()):.1f} ms, {sum(wakes.values()):.0f} wake-ups; {took:.0f} s")
    for role in ("server", "log", "controller"):
        own = sorted((key for key in cpu if key[0] == role), key=cpu.get, reverse=True)
        print(f"  {role} {sum(map(cpu.get, own)):.1f} ({sum(map(wakes.get, own)):.0f}):", ", ".join(f"{k[1]} {cpu[k]:.1f} ({wakes[k]:.0f})" for k in own[:7]), flush=True)
    return rates


def write(seconds):
    print(rate, seconds, file=writer.stdin)
    assert writer.stdout.readline() == "saved\n"


with Rig(servers=(servers,) * 3, place=lambda _: (None, {**LEAN, "TARN_JAVA_OPTS": "-Xmx1g -Xmn128m " + opts})) as rig:
    rig.start(rig.names("-log-") + rig.names("-controller-"))
    for region in REGIONS:
        names = rig.names(region + "-server-")
        rig.procs.update(dict.fromkeys(names, subprocess.Popen(
            [TARN, "server", *names, "--cluster", rig.file], stdout=open(rig.dir / f"{names[0]}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True,
            env={**os.environ, **LEAN, "TARN_JAVA_OPTS": "-XX:ActiveProcessorCount=1 -Xmx1800m -Xmn400m " + opts})))
    rig.ready(rig.names())
    rows = rig.dir / "rows.csv"
    rows.write_text("k,v\n" + "".join(f"k{i},v{i}\n" for i in range(50 * partitions)))
    rig.tarn("dataset", "create", "d", "--key", "k", "--partitions", partitions, "--rewind", "1h")
    rig.tarn("push", "d", rows)
    writer = rig.java("LoneWrites", heap="300m", flags=["-XX:TieredStopAtLevel=1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)
    write(12)
    time.sleep(2)
    idle = measure("An idle second", lambda: time.sleep(10))
    measure("A lone write", lambda: write(10), 10 * rate, idle)
    measure("A partition pushed", lambda: rig.tarn("push", "d", rows), partitions, idle)
    print(writer.communicate()[0].strip())
