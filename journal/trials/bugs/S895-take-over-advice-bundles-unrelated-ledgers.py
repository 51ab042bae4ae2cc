"""A push of exported JSON Lines is refused with one --take-over command for all ledgers that have a key of the file. Run as printed, it erases an unrelated dataset's keys.

CONTROL=1 has the unrelated dataset erase nothing."""
import re, sys
sys.path.insert(0, "../shared/bugs/lib")
sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    a, b = NAME + "-17", NAME + "-18"
    copy, items, file = NAME + "copy", NAME + "items", c.scratch / "members.jsonl"
    c.create({"s": "string"}, "--partitions", 1)
    c.push([{"id": a, "s": "closed"}, {"id": b, "s": "live"}, {"id": "z", "s": "live"}])
    c.run("export", NAME, file)
    c.call("erase", keys=[a])
    for name in copy, items:
        twin(c, name, "--partitions", 1)
    if not CONTROL:
        c.run("erase", items, a, b)
    for _ in range(3):
        advice = re.search(r"run `tarn (erase \S+ --take-over \S+)`", show(c, "push", copy, file).stderr)
        if not advice:
            break
        show(c, *advice[1].split())
    verdict([] if fresh(c, copy, [b])[0] else ["a member that only the unrelated dataset erased is gone for good"])
