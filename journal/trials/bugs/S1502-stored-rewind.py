"""Stands in for MODE=rewind of age_hides_writes_like_now.py, whose --rewind is refused. Run it from a checkout's root.

The release in TARN_PREVIOUS_RELEASE founds the cluster and the dataset. This build then gets a fresh copy of old files.
OLD_NODES=1 upgrades only the command (S1602). CONTROL=1 gives the data's own time, and the push must succeed."""
import datetime, pathlib, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *


class One(Plain):
    def up(self):
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port)


base.TARN = pathlib.Path(os.environ["TARN_PREVIOUS_RELEASE"]) / "tarn"
with One() as c:
    c.create({"n": "long"}, "--partitions", 2, "--rewind", "3s")
    dumped = datetime.datetime.now(datetime.timezone.utc).isoformat()
    dump = c.file("dump.jsonl", '{"id": "a", "n": 1}\n')
    time.sleep(2)
    c.write({"key": "a", "value": {"n": 2}})
    if not os.environ.get("OLD_NODES"):
        c.run("local", "down", "--dir", c.dir)
    base.TARN = TARN
    c.up()
    time.sleep(7)
    done = c.run("push", NAME, shutil.copy(dump, c.scratch / "copy.jsonl"), *["--as-of", dumped] * CONTROL, check=False)
    print("push:", done.returncode, " ".join((done.stdout + done.stderr).split()))
    setup(done.returncode == 0 or not CONTROL and "how recent" in done.stderr, "another failure")
    time.sleep(2)
    [row] = c.get("a")["values"]
    verdict([] if row == {"n": 2} else [f"the push exited with {done.returncode}, and the saved write is hidden: {row}"])
