"""A restore into a dataset with another --place-by says to erase the keys there and to --leave the ledger. After both, it is still refused.

CONTROL=1 erases the key only after the backup."""
import re, sys
sys.path.insert(0, "../shared/bugs/lib")
sys.path.insert(0, "../shared/bugs/recovery")
from kit import *

with Plain(servers=1) as c:
    rows = lines(c, "rows.jsonl", [{"id": 17, "g": 1, "s": "x"}, {"id": 18, "g": 1, "s": "y"}])
    other, file = NAME + "t", c.scratch / "d.backup"
    for name, options in (NAME, []), (other, ["--place-by", "id"]):
        c.run("dataset", "create", name, "--key", "id,g", "--partitions", 1, *options)
        c.run("push", name, rows)
    steps = [("erase", NAME, "17,1"), ("export", NAME, file)]
    for step in reversed(steps) if CONTROL else steps:
        c.run(*step)
    restore = ("restore", other, file, "--confirm", "--leave-feeds")
    advice = re.search(r"--leave (\w{16})", show(c, *restore).stderr)
    setup(advice, "no advice")
    show(c, "erase", other, "17,1")
    show(c, "erase", other, "--leave", advice[1])
    stuck = show(c, *restore).returncode and show(c, "push", other, file, "--confirm=missing-erasures,key-count").returncode
    verdict(["still refused after the advice was followed"] if stuck else [])
