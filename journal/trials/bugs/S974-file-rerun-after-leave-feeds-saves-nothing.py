"""After `restore --leave-feeds`, the advised replay of a `write --feed` input says that the missing rows have counted, and none has.

The restore is first refused, and advises "--leave-feeds, and then replay the feeds yourself". The backup is one of the dataset's predecessor, which had
other partitions. CONTROL=1 keeps the partitions, so that the plain restore works. A rerun that is refused passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *


with Plain(servers=1) as c:
    backup = c.scratch / "views.backup"
    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": "a", "n": 100}])
    c.run("export", NAME, backup)
    c.run("dataset", "delete", NAME, "--confirm")
    c.create({"n": "long"}, "--partitions", 2 if CONTROL else 4)
    c.run("push", NAME, backup)
    write = "write", NAME, c.file("0900.jsonl", '{"id": "a", "n": 5}\n'), "--add", "n", "--feed", "hourly"
    c.run(*write)
    done = c.run("restore", NAME, backup, "--confirm", check=False)
    print("restore:", done.returncode, done.stderr.strip()[-300:])
    if done.returncode:
        c.run("restore", NAME, backup, "--confirm", "--leave-feeds")
    setup(values(c, NAME, "a") == [{"n": 100}], "not restored")
    done = c.run(*write, check=False)
    print("write:", done.returncode, done.stdout + done.stderr)
    [row] = values(c, NAME, "a")
    verdict([f"the rerun exited with 0, and the sum of 105 reads as {row}"] if done.returncode == 0 and row != {"n": 105} else [])
