"""With --keep 1, a patch can be undone for only a minute (promise 102). CONTROL=1 has --keep 2."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1, "--keep", 2 if CONTROL else 1)
    c.push([{"id": k, "n": 1} for k in "abc"])
    c.push([{"id": "a", "n": 2}], "--patch")
    time.sleep(90)
    print(said(c.run("rollback", NAME, check=False)))
    rows = c.get("a")["values"]
    verdict([] if rows == [{"n": 1}] else [f"the patch stays: {rows}"])
