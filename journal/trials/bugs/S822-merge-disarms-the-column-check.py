"""Once patches are merged whose newest only deletes, a push that lacks their column empties it without --confirm (promises 78 and 103).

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
    c.push([{"id": k, "n": 1} for k in "abc"])
    # A dataset without a stream merges its patches once it has more than 32.
    for hour in range(32):
        c.push([{"id": k, "n": 1, "score": hour} for k in "ab"], "--patch")
    c.push([{"id": "c", "gone": True}], "--patch", "--delete-if", "gone")
    if not CONTROL:
        time.sleep(4)
        c.run("dataset", "set", NAME, "--checkpoint", "4s")
        ids = lambda: re.findall("[0-9a-f]{16}", c.run("export", NAME, c.scratch / "none.jsonl", "--batch", 34, check=False).stderr)
        setup(until(lambda: len(ids()) == 2, 300), "no merge")
    before = c.get("a")["values"]
    done = c.push([{"id": "a", "n": 2}], "--patch", check=False)
    print(said(done))
    verdict([] if done.returncode else [f"a patch without the served column went live: {before} became {c.get('a')['values']}"])
