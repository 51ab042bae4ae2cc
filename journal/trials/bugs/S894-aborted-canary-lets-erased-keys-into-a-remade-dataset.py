"""A remade dataset tries its predecessor's backup, which has values that expire, as a canary, which is aborted. The next push then serves an erased key without asking.

CONTROL=1 holds the backup, with no canary."""
import re, sys
sys.path.insert(0, "../shared/bugs/lib")
sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    rows = [{"id": "a", "s": "secret"}, {"id": "b", "s": "other"}]
    file = c.scratch / "d.backup"
    c.create({"s": "string"}, "--partitions", 1, "--ttl", "1h")
    c.push(rows)
    c.write({"key": "c", "value": {"s": "streamed"}})
    c.run("erase", NAME, "a")
    c.run("export", NAME, file)
    c.run("dataset", "delete", NAME, "--confirm")
    c.run("dataset", "restore", file)
    setup(show(c, "push", NAME, file, *(["--hold"] if CONTROL else ["--canary", "west"])).returncode == 0, "no trial")
    c.run("abort", NAME)
    show(c, "push", NAME, lines(c, "nightly.jsonl", rows), "--as-of", "now")
    seen = fresh(c, NAME, "a")[0]
    verdict([f"the erased key is served: {seen}"] if seen else [])
