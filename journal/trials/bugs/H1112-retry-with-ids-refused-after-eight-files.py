"""write.md: "With --id, a second run within 10 minutes of the first succeeds". It fails once 8 other files were written. CONTROL=1 writes one other."""
import sys
sys.path[:0] = ["../shared/bugs/lib"]
from plain import *

with Plain(servers=1) as c:
    def write(i, **how):
        return c.run("write", NAME, c.file(f"{i}.jsonl", json.dumps({"id": "k", "n": 1, "e": f"e{i}"}) + "\n"), "--add", "n", "--id", "e", **how)

    c.create({"n": "long"}, "--partitions", 1)
    began = time.time()
    for i in range(2 if CONTROL else 9):
        write(i)
    again = write(0, check=False)
    setup(time.time() - began < 540, "too slow")
    verdict([again.stderr] if again.returncode else [])
