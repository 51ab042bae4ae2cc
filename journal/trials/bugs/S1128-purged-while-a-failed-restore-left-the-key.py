"""A restore into a dataset without streamed writes is killed once it has begun. A key is erased later, and reported as purged, while the log has it.

CONTROL=1 gives the backup's writes no ids. FINISH=1 lets the restore finish, and the status then rightly waits for a trim."""
import sys, urllib.request
sys.path[:0] = ["../shared/bugs/recovery"]
from kit import *

KEY, TARGET = uuid.uuid4().hex + "@example.org", NAME + "b"
with Plain(servers=1) as c:
    logs = list(c.dir.glob("data/*-log-*"))
    c.create({"n": "long"}, "--partitions", 1)
    c.write(*({"key": k, "value": {"n": 1}, **({} if CONTROL else {"id": f"w{i}"})} for i, k in enumerate((KEY, "bob"))))
    c.run("export", NAME, c.scratch / "m.backup")
    holders = lambda: {pathlib.Path(file).parent for file in subprocess.run(["grep", "-rlaF", "--include=*.log", KEY, *logs], capture_output=True, text=True).stdout.split()}
    twin(c, TARGET, "--partitions", 1, "--purge-within", "10s")
    sources = {folder.name for folder in holders()}
    restore = subprocess.Popen([TARN, "restore", TARGET, c.scratch / "m.backup", "--confirm"], env=c.env, start_new_session=True)
    end = time.time() + (5 if CONTROL else 200)
    while restore.poll() is None and time.time() < end and {folder.name for folder in holders()} <= sources:
        pass
    restore.wait() if os.environ.get("FINISH") else os.killpg(restore.pid, signal.SIGKILL)
    c.run("dataset", "delete", NAME, "--confirm")
    c.run("abort", TARGET, check=False)
    if not os.environ.get("FINISH"):
        show(c, "push", TARGET, lines(c, "rows.jsonl", [{"id": k, "n": 2} for k in (KEY, "bob")]))
    setup(c.gateway("east").post(TARGET, "erase", {"keys": [KEY]})[0] == 200, "no erasure")
    status = lambda: json.load(urllib.request.urlopen(f"{c.urls['east']}/v1/datasets/{TARGET}/erasures/1"))
    purged = until(lambda: status()["purged"], 90)
    left = holders()
    print(status())
    c.run("dataset", "delete", TARGET, "--confirm")
    verdict([f"purged, yet the key is in {folder.relative_to(c.dir)}" for folder in left if purged])
