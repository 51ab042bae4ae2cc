#!/usr/bin/env python3
"""cost.py REGIONS SERVERS STEP...: CPU and wake-ups by thread, without the compilers.

A step is pN (the dataset d, of N partitions), wRATE,BYTES,SECONDS (writes) or iSECONDS (idling). With PIN=1,2,3 each server gets one of
those cores, and the rest run on REST. With PROFILER=libasyncProfiler.so, the last step is profiled into the current folder."""
import collections, re
from rig import *

regions, servers = int(sys.argv[1]), int(sys.argv[2])
pins, rest = os.environ.get("PIN", "").split(","), os.environ.get("REST")


def place(name):
    if "server" not in name:
        return rest, {}
    return pins[int(name.split("-")[2]) % len(pins)], {"TARN_JAVA_OPTS": "-Xmx1g -Xmn192m -Dtarn.rehearse=false " + os.environ.get("OPTS", "")}


def threads(rig):
    cpu, wakes = collections.Counter(), collections.Counter()
    for name, process in rig.procs.items():
        for task in pathlib.Path(f"/proc/{process.pid}/task").iterdir():
            try:
                key = name.split("-")[1], re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
                cpu[key] += int((task / "schedstat").read_text().split()[0])
                wakes[key] += int(re.search(r"\nvoluntary\S+\s+(\d+)", (task / "status").read_text())[1])
            except OSError:
                pass
    return cpu, wakes


def profile(rig, words):
    for name in os.environ.get("PROFILED", "east-server-1").split():
        subprocess.run([f"{JDK}/bin/jcmd", str(rig.procs[name].pid), "JVMTI.agent_load", os.environ["PROFILER"], f'"{words},threads,collapsed,total,file={os.getcwd()}/{name}.stacks"'], capture_output=True)


with Rig(servers=(servers,) * regions, place=place) as rig:
    rig.up()
    writer = None
    for number, step in enumerate(sys.argv[3:], 4):
        began = time.time()
        if step[0] == "p":
            rig.tarn("dataset", "create", "d", "--bytes", "--partitions", step[1:])
            print(f"made in {time.time() - began:.0f} s", flush=True)
            continue
        profiled = number == len(sys.argv) and "PROFILER" in os.environ
        if profiled:
            profile(rig, "start," + os.environ.get("EVENT", "event=cpu,interval=200us"))
        began, (cpu0, wakes0), said = time.time(), threads(rig), ""
        if step[0] == "w":
            writer = writer or rig.java("Writes", cores=rest, heap="1500m", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)
            print(step[1:].replace(",", " "), file=writer.stdin)
            said = writer.stdout.readline().strip()
        else:
            writer = writer and writer.kill()
            time.sleep(int(step[1:]))
        took, (cpu, wakes) = time.time() - began, threads(rig)
        if profiled:
            profile(rig, "stop")
        cpu, wakes = cpu - cpu0, wakes - wakes0
        print(step, said, "; worst lag", max(rig.metric(n, "tarn_server_lag_ms") for n in rig.names("server")))
        for role in os.environ.get("ROLES", "server").split():
            per = took * len(rig.names(role))
            own = [key for key, _ in cpu.most_common() if key[0] == role and not re.search("Compiler|core-watch", key[1])]
            print(f"  {role} {sum(cpu[k] for k in own) / per / 1e7:.2f}% {sum(wakes[k] for k in own) / per:.0f} wakes/s:",
                  ", ".join(f"{k[1]} {cpu[k] / per / 1e7:.2f} ({wakes[k] / per:.0f})" for k in own[:int(os.environ.get("TOP", 8))]), flush=True)
