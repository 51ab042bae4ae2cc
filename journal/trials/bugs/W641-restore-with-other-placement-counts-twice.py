"""A backup is restored into a dataset with another --place-by. The feed's marks are copied partition by partition, though the keys
now lie in other partitions, so messages that the backup has count again.

CONTROL=1 gives both datasets the same placement."""
import sys; sys.path.insert(0, "../shared/bugs/restore")
from kit import *

with Plain(servers=1) as c:
    old, new = NAME, NAME + "b"
    avsc = schema(c, {"member": "long", "item": "long"}, views="long")
    c.run("dataset", "create", old, "--key", "member,item", "--schema", avsc)
    c.run("dataset", "create", new, "--key", "member,item", "--schema", avsc, *([] if CONTROL else ["--place-by", "member"]))
    keys = [[m, 1] for m in range(300)]
    feed = [lines(c, "views.jsonl", ({"member": m, "item": i, "views": 1} for m, i in keys)), "--add", "views", "--feed", "hourly", "--run", 1]
    c.run("write", old, *feed)
    c.run("export", old, c.scratch / "a.backup")
    done = c.run("restore", new, c.scratch / "a.backup", check=False)
    print(said(done))
    if done.returncode:
        verdict([])
    print(said(c.run("write", new, *feed)))
    time.sleep(4)
    views = [(v or {}).get("views") for v in post(c, new, "get", keys=keys)["values"]]
    c.run("dataset", "delete", new, "--confirm")
    wrong = [v for v in views if v != 1]
    verdict([f"{len(wrong)} of {len(keys)} keys read {set(wrong)} for 1 after the feed's rerun"] if wrong else [])
