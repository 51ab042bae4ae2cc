"""Stands in for key_count_check_ignores_patches.py, whose pushes without --as-of are refused. Run it from a checkout's root.

It also demands that the check of the key count is what stops the short push."""
import sys
sys.path.insert(0, "../shared/bugs/user")
from kit import *

with Plain(servers=1) as c:
    rows = lambda start, end, n: [{"id": f"k{i}", "n": n} for i in range(start, end)]
    push = lambda *arguments, **how: c.push(*arguments, "--as-of", c.json("cut", NAME)["cut"], **how)
    c.create({"n": "long"}, "--partitions", 2)
    c.push(rows(0, 200, 1))
    push(rows(200, 2000, 1), "--patch")
    whole = push(rows(0, 2000, 2), check=False)
    short = push(rows(0, 120, 3), check=False)
    print("all 2,000 keys:", whole.returncode, said(whole), "\n120 keys:", short.returncode, said(short))
    stopped = whole.returncode == 0 and "key-count" in short.stderr and fresh(c, "k1999") != [None]
    verdict([] if stopped else ["the push of 120 keys was not stopped by its count, or that of all 2,000 was"])
