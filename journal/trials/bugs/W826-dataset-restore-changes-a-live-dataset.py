"""`dataset restore` changes a dataset that exists and serves, and exits with 0 (promises 205, 57 and 2).

It hides a served column. QUOTA=1 shows that it brings an old quota back. CONTROL=1 leaves the dataset as it was saved."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat(timespec="milliseconds")


def said(done):
    return f"exit {done.returncode}: " + " ".join(l for l in (done.stdout + done.stderr).splitlines() if l.strip() and not l.startswith("Reading"))


with Plain(servers=1) as c:
    quota, backup = os.environ.get("QUOTA"), c.scratch / "saved.backup"
    c.run("dataset", "create", NAME, "--key", "id", "--partitions", 1)
    c.push([{"id": "a", "n": 1}])
    if quota:
        backup = c.scratch / "datasets.txt"
        c.run("dataset", "quota", NAME, "--keys-per-second", 0 if CONTROL else 10)
        c.run("dataset", "save", backup, NAME)
        c.run("dataset", "quota", NAME, "--keys-per-second", 0)
    else:
        c.run("export", NAME, backup)
        if not CONTROL:
            c.run("dataset", "delete", NAME, "--confirm")
            c.run("dataset", "create", NAME, "--key", "id", "--partitions", 1)
            c.push([{"id": "a", "n": 2, "score": 7}])
        print("restore", said(c.run("restore", NAME, backup, "--confirm", check=False)))

    def reads():
        time.sleep(2)
        answers = [c.call("get", keys=["a"] + [f"k{i}-{j}" for j in range(50)], timeout_ms=2000) for i in range(10)]
        return {str(answer["values"][0] if status == 200 else status) for status, answer in answers}
    before = reads()
    print("dataset restore", said(c.run("dataset", "restore", backup, check=False)))
    after = reads()
    verdict([] if after == before else [f"reads gave {before}, and now give {after}"])
