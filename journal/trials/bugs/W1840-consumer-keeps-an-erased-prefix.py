"""A consumer is away while a prefix is erased and a growth or a checkpoint leaves its rows out. The erasure is then copied into the stream again,
and compaction drops its earlier entries. The consumer must lose the erased rows, or be reset. CONTROL=1 writes too little for a compaction."""
import base64, random, sys
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *


def case(c, again):
    d = Dataset(c, f"{NAME}-{again}", "--partitions", 1, "--retire-after", "1s")
    d.push({(m, f"c{i}"): "pushed" for m in ("gone", "stays") for i in range(3)})
    d.put({("stays", "new"): "streamed"})
    (copy := Copy(d)).catch_up()
    d.post("erase", prefixes=[["gone"]])
    d.run("dataset", "grow", d.name, "--partitions", 2)
    time.sleep(20)
    if again == "erasure":
        d.post("erase", prefixes=[["gone"]])
    else:
        d.push({("stays", f"c{i}"): "held" for i in range(3)}, "--hold", "--as-of", d.cut())
    for _ in range(0 if CONTROL else 60):
        d.put({(f"busy{m}", "c"): base64.b64encode(random.randbytes(15_000)).decode() for m in range(12)})
    time.sleep(8)
    copy.catch_up()
    kept = [key for key in copy.rows() if key[0] == "gone"]
    print(again, "resets", copy.resets, "erased rows kept", kept, "a get", d.post("get", keys=[["gone", "c0"]])["values"])
    d.delete()
    return [f"after a second {again} the consumer keeps {kept}"] * bool(kept)


with One() as c:
    verdict([bug for again in sys.argv[1:] or ("erasure", "push") for bug in case(c, again)])
