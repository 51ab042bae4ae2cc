"""A pushed backup that has one partial update forgets the ordered deletes of the dataset, so an older put revives a key (promise 20).

CONTROL=1 makes the same row by a put in place of the set."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    source, backup = NAME + "-source", c.scratch / "source.backup"
    c.create({"at": "long", "n": "long"}, "--partitions", 1, "--order-by", "at")
    c.run("dataset", "create", source, "--key", "id", "--schema", c.scratch / "row.avsc", "--partitions", 1, "--order-by", "at")
    session = c.write({"key": "gone", "value": {"at": 1, "n": 1}}, {"key": "gone", "delete": True, "at": 10})
    status, answer = c.gateway("east").post(source, "write", {"writes": [
        {"key": "a", "value": {"at": 1, "n": 1}}, {"key": "b", "value" if CONTROL else "set": {"at": 1, "n": 1}}]})
    setup(status == 200, answer)
    cut = c.run("cut", NAME).stdout.strip()
    c.run("export", source, backup)
    c.run("dataset", "delete", source, "--confirm")
    session = c.write({"key": "gone", "value": {"at": 5, "n": 5}}, session=session)
    setup(c.get("gone", session=session)["values"] == [None], "the late put counted at once")
    print(said(c.run("push", NAME, backup, "--as-of", cut)))
    row, = c.get("gone", session=session)["values"]
    verdict([] if row is None else [f"the key was deleted at 10 and the push lacks it, but it now reads {row}"])
