"""The runbook's rollback --keep-patches evicts the last good version, so no patch can be undone after it. CONTROL=1 has one patch, not two."""
import sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *

with Plain(servers=1) as c:
    c.create({"s": "string"}, "--partitions", 1, "--keep", 5)
    c.push([{"id": k, "s": "good"} for k in "abc"])
    c.push([{"id": k, "s": "bad push"} for k in "abc"])
    for key in "a" if CONTROL else "ab":
        c.push([{"id": key, "s": "bad patch"}], "--patch")
    for options in ["--keep-patches"], [], ["--to", 1]:
        done = c.run("rollback", NAME, *options, check=False)
        rows = c.get("a", "b", "c")["values"]
        print(options, done.returncode, (done.stdout + done.stderr).strip(), rows)
        if rows == [{"s": "good"}] * 3:
            verdict([])
    print(c.run("versions", NAME).stdout)
    verdict(["no rollback reaches the good rows"])
