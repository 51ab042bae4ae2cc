"""One dataset's export is pushed into another. The first then erases a prefix, and the export is pushed again. That push repeats the served one, leaves
the rows out, and takes the erasure over once it is served. A consumer must lose the erased rows, or be reset. The argument is the export's suffix."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *

with One() as c:
    source, d = Dataset(c, NAME + "source", "--partitions", 1), Dataset(c, NAME, "--partitions", 1)
    source.push({(m, f"c{i}"): "pushed" for m in ("gone", "stays") for i in range(3)})
    source.run("export", source.name, export := c.scratch / f"rows.{(sys.argv[1:] or ['avro'])[0]}")
    d.run("push", NAME, export)
    (copy := Copy(d)).catch_up()
    source.post("erase", prefixes=[["gone"]])
    print(d.run("push", NAME, export))
    time.sleep(5)
    kept = [key for key in copy.catch_up() if key[0] == "gone"]
    served = d.post("get", keys=[["gone", "c0"]])["values"]
    print("resets", copy.resets, "a get", served)
    source.delete()
    setup(served == [None], "the erasure wasn't taken over")
    verdict([f"the consumer keeps {kept}"] * bool(kept))
