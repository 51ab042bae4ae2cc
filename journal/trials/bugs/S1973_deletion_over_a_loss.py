#!/usr/bin/env python3
"""A dataset is deleted after the log has lost an erasure, which the replicas know. The deletion forgets it, and an older backup brings the key back (promises 114, 122).

CASE=servers  The dataset's servers are down at the deletion.
CASE=full     The log's disk is full at the deletion. It needs root, for a tmpfs in a mount namespace of its own.
CASE=log      One of the three log nodes is down at the deletion.
CONTROL=1 has all nodes up."""
from operator_kit import *

CASE = os.environ.get("CASE", "servers")
if CASE == "full" and not os.environ.get("UNSHARED"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "UNSHARED": "1"})
with Ops(regions=3 if CASE == "log" else 1) as c:
    c.create("members", {"n": "long"}, "--partitions", 2)
    c.run("push", "members", c.rows({"id": f"k{i}", "n": i} for i in range(100)))
    c.write("members", {"key": "w", "value": {"n": 1}})
    if not os.environ.get("FIRST"):
        c.run("erase", "members", "k0")
    c.run("export", "members", "old.backup")
    c.snapshot_log()
    time.sleep(8)
    c.run("erase", "members", "k7")
    setup(all(c.fresh("members", "k7", region=region) == [None] for region in c.urls), "not erased")
    down = [] if CONTROL or CASE == "full" else [n["name"] for n in c.nodes(role="server")] if CASE == "servers" else [c.nodes(role="log")[-1]["name"]]
    c.put_log_back()
    c.override()
    setup(until(lambda: "no longer holds" in c.run("status", check=False).stdout, 60), "no replica halted")
    c.stop(*down)
    if CASE == "full":
        log = c.nodes(role="log")[0]
        disk, aside = pathlib.Path(log["dir"]), c.scratch / "aside"
        c.stop(log["name"], how=signal.SIGTERM)
        disk.rename(aside), disk.mkdir()
        setup(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", disk]).returncode == 0, "no tmpfs")
        subprocess.run(["cp", "-a", "--sparse=always", f"{aside}/.", disk], check=True)
        c.start(log["name"])
        time.sleep(10)
        with open(disk / "filler", "wb") as filler:  # Other datasets' records.
            os.posix_fallocate(filler.fileno(), 0, 1 if CONTROL else shutil.disk_usage(disk).free - int(os.environ.get("FREE_MB", 12)) * 2**20)
    time.sleep(15)
    os.environ.get("TELL") and say(c.run("status", check=False).stdout)
    deleted = c.tell("dataset", "delete", "members", "--confirm")
    if CASE == "full":
        (disk / "filler").unlink()
        time.sleep(10)
    if down:
        c.start(*down)
        time.sleep(10)
    if deleted.returncode:
        c.tell("dataset", "delete", "members", "--confirm")
    setup(c.tell("restore", "old.backup").returncode == 0, "no restore")
    row = c.fresh("members", "k7")[0]
    if CASE == "full":
        subprocess.run(["umount", "--lazy", disk])
verdict([f"the erased k7 reads {row}"] if row else [])
