"""Runs 2 and 3 pass while a backup is made. After its restore, the job's next run is refused with "has not finished run 3. Write that again first".
Doing so exits with 0, and so does run 4. But run 2 is missing in half the partitions, nothing has said so, and its rerun is now refused.

KILL=1 follows the manual instead, and begins with run 2, which is killed halfway. Run 3 is then taken although run 2 is unfinished.
CONTROL=1 writes runs 2, 3 and 4 in their order."""
from cures_kit import *

KEYS, TIMES = [f"k{i}" for i in range(20)], 10_000 if os.environ.get("KILL") == "1" else 1

with One() as c:
    def words(number):
        return "write", NAME, rows, "--add", "n", "--feed", "hourly", "--run", number

    def export(part):
        c.must("export", NAME, file := c.scratch / f"{part}.backup", "--part", f"{part}/2", "--of-version", 0)
        return file

    c.create({"n": "long"}, "--partitions", 2)
    rows = c.rows("hour.jsonl", [{"id": key, "n": 1} for key in KEYS] * TIMES)
    c.must(*words(1))
    first = export(1)
    c.must(*words(2))
    c.must(*words(3))
    c.must("restore", NAME, first, export(2), "--confirm")
    c.show("feeds", NAME)
    if CONTROL:
        c.must(*words(2))
    elif TIMES > 1:
        run = c.start(*words(2))
        while run.poll() is None and min(row["n"] for row in c.get(*KEYS)["values"]) == TIMES:
            pass
        run.kill()
    else:
        c.show(*words(4))
    taken = c.show(*words(3)) and c.show(*words(4))
    c.show(*words(2))
    counts = sorted(set(c.read(*KEYS)))
    setup(taken or not CONTROL, "the runs were refused in their order")
    verdict([f"runs 3 and 4 exited with 0, and the keys read {counts}, not {4 * TIMES}"] if taken and counts != [4 * TIMES] else [])
