"""The runbook: "If the log nodes' right disks still exist, start the nodes on those ... the replicas go on by themselves". OVERRIDE=1 has run `tarn log override` on the wrong disks."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from record_kit import *
with Site(controllers=1) as s:
    setup(s.ready(seconds=200), "not ready")
    s.create("d", dict(n="long"), "--partitions", 2)
    keys = [f"k{i}" for i in range(20)]
    add = lambda n: s.call("east", "d", "write", writes=[dict(key=k, add=dict(n=n)) for k in keys])
    setup(add(1)[0] == 200, "no write"); say(s.fresh("d", keys[:2]))
    s.snapshot_log()
    setup(until(lambda: s.call("east", "d", "write", writes=[dict(key="x", value=dict(n=1))])[0] == 200, 60), "no write")
    setup(add(10)[0] == 200, "no write"); [say(s.fresh("d", keys[:2], r)) for r in REGIONS]
    logs = s.names("log"); s.kill(logs)
    for n in logs: s.data(n).rename(s.dir / (n + ".right"))
    if os.environ.get("OVERRIDE"): s.roll_log_back()
    else:
        for n in logs: (s.dir / n).rename(s.data(n))
        s.start(logs)
    say("halted:", until(lambda: "halted" in s.tarn("status", show=False).stdout.lower(), 50, 3))
    print(s.tarn("status", show=False).stdout, flush=True)
    say("a write on the wrong disks:", between := add(100))
    time.sleep(12)
    s.kill(logs); s.wipe(logs)
    for n in logs: (s.dir / (n + ".right")).rename(s.data(n))
    s.start(logs); say("right disks")
    if os.environ.get("AGAIN"):
        time.sleep(15)
        for _ in range(4):
            if s.tarn("log", "override").returncode: s.tarn("log", "override", "--confirm")
            time.sleep(4)
    ok = until(lambda: s.call("east", "d", "write", writes=[dict(key="x", value=dict(n=2))])[0] == 200, 75, 3)
    say("writes again:", ok, s.call("east", "d", "write", writes=[dict(key="x", value=dict(n=2))]))
    if not ok:
        controllers = s.names("controller"); s.kill(controllers); s.start(controllers)
        say("after a restart of the controllers:", until(lambda: s.call("east", "d", "write", writes=[dict(key="x", value=dict(n=2))])[0] == 200, 60, 3))
    values = [s.fresh("d", keys, r, 10) for r in REGIONS]; say(str(values)[:1500])
    print(s.tarn("status", show=False).stdout, *s.grep("goes on|halt")[:30], sep="\n")
    verdict(["the cluster took no write for 75 s on its right disks"] if not ok else [] if all(v == [dict(n=111 if between[0] == 200 else 11)] * 20 for v in values) else ["not whole"])
