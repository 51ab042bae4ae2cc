"""A job writes its file, and a write is saved later. The dataset is made anew from a backup, as the runbook has it. The file's push as of now
then hides that write without a word.

REWIND=1 goes by the dataset's rewind instead. CONTROL=1 leaves the restore out, and the push is refused."""
import sys; sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

REWIND = os.environ.get("REWIND")
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1, *(["--rewind", "2s"] if REWIND else []))
    night, backup = lines(c, "night.jsonl", [{"id": "a", "n": 1}, {"id": "b", "n": 1}]), c.scratch / "d.backup"
    time.sleep(4)
    c.write({"key": "a", "set": {"n": 2}}, {"key": "b", "delete": True})
    if not CONTROL:
        c.run("export", NAME, backup)
        c.run("dataset", "delete", NAME, "--confirm")
        c.run("dataset", "restore", backup)
        c.run("restore", NAME, backup)
    time.sleep(4)
    want = fresh(c, NAME, "ab")
    show(c, "push", NAME, night, *([] if REWIND else ["--as-of", "now"]))
    seen = fresh(c, NAME, "ab")
    verdict([] if seen == want else [f"the saved writes {want} read as {seen}"])
