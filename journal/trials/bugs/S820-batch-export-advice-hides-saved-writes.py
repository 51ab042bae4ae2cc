"""A push of a --batch export advises an --as-of that hides saved writes which the file never had (promises 1, 12 and 152).

FORMAT=backup is a variant. CONTROL=1 exports without --batch."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1, "--rewind", "2h")
    c.push([{"id": k, "n": 1} for k in "abc"], "--as-of", iso(-3600))
    session = c.write({"key": "a", "add": {"n": 5}}, {"key": "b", "delete": True}, {"key": "d", "value": {"n": 7}})
    before = c.get(*"abcd", session=session)["values"]
    time.sleep(3)
    began, file = iso(), c.scratch / ("monday." + os.environ.get("FORMAT", "avro"))
    c.run("export", NAME, file, *([] if CONTROL else ["--batch", 1]))
    first = c.run("push", NAME, file, check=False)
    print(said(first))
    if "just before the export, or the time when that began" in first.stderr:
        print(said(c.run("push", NAME, file, "--as-of", began, check=CONTROL)))
    after = c.get(*"abcd", session=session)["values"]
    verdict([] if after == before else [f"before: {before}", f"after following the advice: {after}"])
