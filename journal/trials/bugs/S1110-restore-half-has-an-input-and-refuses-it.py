"""A backup during which more than 8 files were added has some rows of the first ones. The restore says that feeds go on, but their rerun is refused as needless.

CONTROL=1 writes 3 files during the backup, not 9. A refused restore passes."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import values
from plain import *

KEYS, LAST = [f"k{k}" for k in range(10)], 3 if CONTROL else 9
with Plain(servers=1) as c:
    def write(i, **how):
        return c.run("write", NAME, c.file(f"{i}.jsonl", "".join(json.dumps({"id": k, "n": 1 << i}) + "\n" for k in KEYS)), "--add", "n", **how)

    def export(i):
        c.run("export", NAME, part := c.scratch / f"a-{i}-of-2.backup", "--part", f"{i}/2", "--of-version", 0)
        return part

    c.create({"n": "long"}, "--partitions", 2)
    write(0)
    first = export(1)
    for i in range(1, LAST + 1):
        write(i)
    done = c.run("restore", NAME, first, export(2), "--confirm", check=False)
    print(done.stdout, done.stderr)
    if done.returncode:
        verdict([])
    for i in range(1, LAST + 1):
        again = write(i, check=False)
        print(i, again.returncode, (again.stdout + again.stderr).strip())
    sums, wanted = [row["n"] for row in values(c, NAME, *KEYS)], (2 << LAST) - 1
    verdict([f"after every input was run again, the sums are {sums}, not {wanted}"] if set(sums) != {wanted} else [])
