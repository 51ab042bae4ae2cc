"""A dataset is restored, and its own backup is then pushed as of a cut from before that export. A retry within its ten minutes counts again.

OTHER=1 pushes the first backup into a streamed dataset, which backups.md says loads its ids. CONTROL=1 leaves the push out."""
import sys; sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    event, copy, first, second = {"key": "a", "add": {"n": 10}, "id": "e1"}, NAME + "b", c.scratch / "1.backup", c.scratch / "2.backup"
    write = lambda change: setup(until(lambda: c.gateway("east").post(copy, "write", {"writes": [change]})[0] == 200, 30), "no write")
    c.write(event)
    c.run("export", NAME, first)
    twin(c, copy, "--partitions", 1)
    write({"key": "z", "add": {"n": 1}})
    if os.environ.get("OTHER"):
        show(c, "push", copy, first, "--as-of", "now", "--confirm=hidden-writes")
    else:
        show(c, "restore", copy, first, "--confirm")
        if not CONTROL:
            cut = c.run("cut", copy).stdout.strip()
            c.run("export", copy, second)
            show(c, "push", copy, second, "--as-of", cut)
    write(event)
    seen = fresh(c, copy, "a")
    verdict([] if seen == [{"n": 10}] else [f"a sum of 10 reads {seen} after a retry with the same id"])
