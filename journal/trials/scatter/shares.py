#!/usr/bin/env python3
"""Each of 12 servers' share of the keys that real clients read, with all well and with the busiest dead. Run it with and without TARN_ONLY_SLICES=true."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "feed"))
from rig import *

with Rig(servers=(12,)) as cluster:
    cluster.up()
    work = cluster.dir / "work.toml"
    work.write_text("keys = 200000\nvalue_bytes = 200\nbatch_keys = 100\nskew = 0.8\npartitions = 48\nreads_per_second = 400\nwarmup_seconds = 0\nseconds = 40\n")
    bench = subprocess.Popen([TARN, "--cluster", cluster.file, "bench", work, "--clients", "8"], stdout=subprocess.PIPE, text=True)
    cluster.others.append(bench)
    living = cluster.names("server")

    def count(metric):
        return {name: cluster.metric(name, f"tarn_read_{metric}_total") for name in living}

    def shares(label):
        time.sleep(6)
        before, sent = count("keys"), sum(count("requests").values())
        time.sleep(10)
        keys = {name: n - before[name] for name, n in count("keys").items()}
        mean, sent = sum(keys.values()) / 12, sum(count("requests").values()) - sent
        print(label, *(f"{n / mean:.2f}" for n in sorted(keys.values())), f"; {sent / (12 * mean / 100):.1f} messages for 100 keys", flush=True)
        return max(keys, key=keys.get)

    while sum(count("keys").values()) < 200_000 and bench.poll() is None:
        time.sleep(.5)
    victim = shares("well")
    cluster.procs[victim].kill()
    living.remove(victim)
    shares("dead")
    print(bench.communicate()[0][-700:])
