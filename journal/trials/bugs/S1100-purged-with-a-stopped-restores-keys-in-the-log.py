"""A restore into a new dataset is stopped with Ctrl-C. A key is then erased.
The status says purged, while the stream has the key among the backup's write ids.

CONTROL=1 leaves the restore out."""
import sys; sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

KEY = f"alice-{uuid.uuid4().hex}@example.org"
def holders(*folders):
    return subprocess.run(["grep", "-rlaF", "--include=*.log", KEY, *folders], capture_output=True, text=True).stdout.split()

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.write({"key": KEY, "add": {"n": 1}, "id": "e1"})
    backup, copy, logs = c.scratch / "d.backup", NAME + "b", [pathlib.Path(n["dir"]) for n in c.nodes(role="log")]
    c.run("export", NAME, backup)
    streams = lambda: {folder for log in logs for folder in log.rglob("*stream*-0")}
    before = streams()
    twin(c, copy, "--partitions", 1)
    c.run("dataset", "delete", NAME, "--confirm")
    time.sleep(3)
    own = streams() - before
    setup(own, "no stream's folder")
    if not CONTROL:
        restore = subprocess.Popen([TARN, "restore", copy, backup, "--confirm"], env=c.env)
        while restore.poll() is None and not holders(*own):
            time.sleep(.02)
        restore.terminate()
        setup(restore.wait() != 0, "the restore was too quick")
    show(c, "erase", copy, KEY)
    setup(until(lambda: "is purged" in show(c, "erase", copy, "--status", 1).stdout or time.sleep(15), 240), "no purge")
    time.sleep(60)
    verdict([f"purged, but {file} has the key" for file in holders(*own)])
