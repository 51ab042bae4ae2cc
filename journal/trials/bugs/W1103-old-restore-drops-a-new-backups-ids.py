"""`tarn restore` of release 0.4.0 takes a new backup on a new cluster, and leaves its write ids out. A retry counts again.

CONTROL=1 restores with the new command."""
import sys; sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    event, copy, backup = {"key": "a", "add": {"n": 10}, "id": "e1"}, NAME + "b", c.scratch / "d.backup"
    c.write(event)
    c.run("export", NAME, backup)
    twin(c, copy, "--partitions", 1)
    if CONTROL or subprocess.run([os.environ["TARN_PREVIOUS_RELEASE"] + "/tarn", "restore", copy, backup], env=c.env).returncode:
        c.run("restore", copy, backup, "--confirm")
    setup(until(lambda: c.gateway("east").post(copy, "write", {"writes": [event]})[0] == 200, 30), "no write")
    seen = fresh(c, copy, "a")
    verdict([] if seen == [{"n": 10}] else [f"a sum of 10 reads {seen} after a retry with the same id"])
