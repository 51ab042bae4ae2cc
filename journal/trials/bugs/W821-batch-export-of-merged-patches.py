"""A --batch export takes the notes of merged patches for rows or deletes (promises 47, 103 and 2).

CONTROL=1 leaves the checkpoint age alone, so that nothing is merged."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": k, "n": 1} for k in "abcd"], "--as-of", iso(-7200))
    c.write({"key": "d", "value": {"n": 5}})
    for key, as_of in ("a", iso(-3600)), ("b", iso(-1800)), ("c", c.run("cut", NAME, "--valid-for", "0s").stdout.strip()):
        c.push([{"id": key, "n": 2}], "--patch", "--as-of", as_of)

    def patches():
        return re.findall("[0-9a-f]{16}", c.run("export", NAME, c.scratch / "none.jsonl", "--batch", 4, check=False).stderr)[1:]
    if not CONTROL:
        c.run("dataset", "set", NAME, "--checkpoint", "6s")
        setup(until(lambda: len(patches()) == 1, 120), "no merge")
        c.run("dataset", "set", NAME, "--checkpoint", "7d")
    bugs = []
    for ending in "avro", "backup":
        rows = 0
        for patch in patches():
            done = c.run("export", NAME, c.scratch / f"{patch}.{ending}", "--batch", patch, check=False)
            rows += sum(map(int, re.findall(r"Saved (\d+) row", done.stdout)))
            bugs += [f"{ending}: {said(done)}"] * (done.returncode != 0)
        bugs += [f"{ending}: {rows} rows, but the patches have 3 rows and no delete"] * (rows != 3)
    verdict(bugs)
