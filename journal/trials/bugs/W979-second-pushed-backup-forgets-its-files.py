"""A pushed backup tells a dataset of its files' inputs only if that has no feed of their name, so a rerun counts a file twice.

The dataset is made again, and an older backup is pushed before the latest. CONTROL=1 pushes only the latest, and the rerun is refused."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *


with Plain(servers=1) as c:
    def write(hour, **how):
        return c.run("write", NAME, c.scratch / f"{hour}.jsonl", "--add", "n", "--feed", "hourly", "--run", hour, **how)

    c.create({"n": "long"}, "--partitions", 2)
    for hour, n in ("09", 1), ("10", 10):
        c.file(f"{hour}.jsonl", json.dumps({"id": "a", "n": n}) + "\n")
        write(hour)
        c.run("export", NAME, c.scratch / f"{hour}.backup")
    c.run("dataset", "delete", NAME, "--confirm")
    c.run("dataset", "restore", c.scratch / "10.backup")
    for hour in ["10"] if CONTROL else ["09", "10"]:
        c.run("push", NAME, c.scratch / f"{hour}.backup")
    done = write("10", check=False)
    print("write:", done.returncode, (done.stdout + done.stderr).strip()[:300])
    [row] = values(c, NAME, "a")
    verdict([f"the sum of 11 reads as {row}"] if row != {"n": 11} else [])
