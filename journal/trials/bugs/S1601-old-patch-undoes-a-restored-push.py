"""A patch of old files is refused over a newer full push that gave no time. After a restore of that very version, it is taken, and replaces the newer rows.

WAY=push loads the backup with `tarn push`, WAY=grow grows the dataset, and WAY=remake restores it into a dataset that is made again. CONTROL=1 does none of these.
OLD=1 makes the backup with the release that TARN_PREVIOUS_RELEASE names, after an earlier push that gave a time."""
from cures_kit import *

IS_OLD = os.environ.get("OLD") == "1"
WAY = "" if CONTROL else os.environ.get("WAY", "restore")

with One() as c:
    c.create({"n": "long"}, "--partitions", 2)
    old, then = c.rows("monday.jsonl", [{"id": "k", "n": 1}]), moment(3_600)
    if IS_OLD:
        c.must("push", NAME, old, "--as-of", moment(7_200))
    c.must("push", NAME, c.rows("tuesday.jsonl", [{"id": "k", "n": 2}]))
    c.must("export", NAME, backup := c.scratch / "a.backup", program=OLD if IS_OLD else TARN)
    if WAY == "remake":
        c.must("dataset", "delete", NAME, "--confirm")
    if WAY in ("restore", "remake"):
        c.must("restore", backup, "--confirm")
    if WAY == "push":
        c.must("push", NAME, backup)
    if WAY == "grow":
        c.must("dataset", "grow", NAME, "--partitions", 4)
    c.show("push", NAME, old, "--patch", "--as-of", then)
    verdict([f"the older patch has replaced the newer push's row: {now}"] if (now := c.read("k")) != [2] else [])
