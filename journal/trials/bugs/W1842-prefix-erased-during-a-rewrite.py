"""A consumer is away while a growth rewrites a push, and prefixes are erased during that rewrite. It must lose the erased rows, or be reset."""
import random, sys
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *

with One() as c:
    d = Dataset(c, NAME, "--partitions", 1, "--retire-after", "1s")
    members = [f"m{m}" for m in range(4_000)]
    d.push({(m, "c"): random.randbytes(10_000).hex() for m in members}, "--no-compress")
    (copy := Copy(d)).catch_up()
    servers = [pathlib.Path(server["dir"]) for server in c.nodes(role="server")]

    def bases():
        return {base.name for server in servers for base in server.glob("replicas/*/base-*") if base.parent.name.startswith(own)}

    own = max((base for server in servers for base in server.glob("replicas/*/base-*") if (base / "blocks").stat().st_size > 70e6), key=lambda base: base.stat().st_mtime).parent.name[:16]
    before = bases()
    growth = c.start("dataset", "grow", NAME, "--partitions", 2)
    end = time.time() + 120
    while not bases() - before:
        setup(time.time() < end, "no rewrite")
        time.sleep(.01)
    d.post("erase", prefixes=[[m] for m in members[::10]])
    c.end(growth)
    setup(until(lambda: not bases() & before, 120), "the rewrite didn't end")
    kept = sorted({m for m, _ in copy.catch_up()} & set(members[::10]))
    print("resets", copy.resets, "a get", d.post("get", keys=[[m, "c"] for m in kept[:2]])["values"])
    verdict([f"the consumer keeps {len(kept)} of 400 erased rows"] * bool(kept))
