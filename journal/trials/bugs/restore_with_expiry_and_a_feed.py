"""A restore closes a dataset that has a feed. Its own expiring values must get in all the same. CONTROL=1 gives --separate-keys."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

with One() as c:
    def run(number):
        c.must("write", NAME, c.rows(f"{number}.jsonl", [{"id": "k", "n": 1}]), "--add", "n", "--feed", "hourly", "--run", number)

    c.create({"n": "long"}, "--partitions", 2, "--ttl", "1h")
    run(1)
    c.must("export", NAME, backup := c.scratch / "a.backup")
    run(2)
    restored = c.show("restore", NAME, backup, "--confirm", *["--separate-keys"] * CONTROL)
    verdict(["the restore failed"] if not restored else [f"the key reads {now}, not [1]"] if (now := c.read("k")) != [1] else [])
