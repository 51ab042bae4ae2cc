"""A backup has a write id of a key that is erased afterward. Restoring it into another dataset writes that key, in clear, to the target's log.

REMADE=1 deletes the dataset and makes it again, as backups.md says, with the same result.
CONTROL=1 gives the write no id."""
import sys
sys.path[:0] = ["../shared/bugs/recovery"]
from kit import *

REMADE, KEY = os.environ.get("REMADE"), uuid.uuid4().hex + "@example.org"
TARGET = NAME if REMADE else NAME + "b"


def holders():
    found = subprocess.run(["grep", "-rlaF", "--include=*.log", KEY, *logs], capture_output=True, text=True).stdout.split()
    return {pathlib.Path(file).parent.name for file in found}


with Plain(servers=1) as c:
    logs = list(c.dir.glob("data/*-log-*"))
    c.create({"n": "long"}, "--partitions", 1)
    c.write(*({"key": k, "value": {"n": 1}, **({} if CONTROL else {"id": f"w{i}"})} for i, k in enumerate((KEY, "bob"))))
    backup = c.scratch / "m.backup"
    c.run("export", NAME, backup)
    setup(c.call("erase", keys=[KEY])[0] == 200, "no erasure")
    if REMADE:
        c.run("dataset", "delete", NAME, "--confirm")
        c.run("dataset", "restore", backup)
    else:
        twin(c, TARGET, "--partitions", 1)
    before = holders()
    done = show(c, "restore", TARGET, backup, "--confirm")
    refused = "can't tell" in done.stderr
    setup(refused or done.returncode == 0, "no restore")
    new = holders() - before
    REMADE or c.run("dataset", "delete", TARGET, "--confirm")
    verdict(["the dataset's own backup is refused"] * refused + [f"the erased key was written to {name}" for name in new if "-delete" not in name])
