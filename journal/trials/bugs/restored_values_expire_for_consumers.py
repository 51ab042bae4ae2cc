"""A backup of a dataset with a time to live is loaded into one with a shorter time, or with none. Consumers begin before and after a checkpoint.
Once the values have expired for gets, each consumer must lose them too."""
import sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *

KEYS = [("m", f"c{i}") for i in range(3)]


def case(verb, ttl):
    name = f"{NAME}-{verb}-{ttl}"
    d = Dataset(c, name, "--partitions", 1, "--checkpoint", "6s", *(["--ttl", ttl] if ttl else []))
    try:
        d.run(verb, name, backup)
        (early := Copy(d)).catch_up()
        d.put({("other", "c"): "streamed"})
        time.sleep(max(0, written + 40 - time.time()))
        (late := Copy(d)).catch_up()
        lived = d.post("get", keys=KEYS)["values"]
        while time.time() < written + 70:
            d.put({("other", "c"): "streamed"})
            early.catch_up(), late.catch_up()
        served = {key for key, row in zip(KEYS, d.post("get", keys=KEYS)["values"]) if row}
        print(name, "after 40 s", lived, "at the end", served, "resets", early.resets, late.resets)
        return [f"{name}: the {which} consumer keeps {sorted(kept)}" for which, copy in dict(early=early, late=late).items()
                if (kept := (copy.rows().keys() & KEYS) - served)]
    except SystemExit:
        return []
    finally:
        d.delete()


with One() as c:
    source = Dataset(c, NAME, "--partitions", 1, "--ttl", "60s")
    source.push({("pushed", "c"): "pushed"})
    source.put(dict.fromkeys(KEYS, "expiring"))
    written = time.time()
    time.sleep(1)
    source.run("export", NAME, backup := c.scratch / "all.backup")
    with ThreadPoolExecutor(6) as pool:
        verdict(sum(pool.map(lambda each: case(*each), [(verb, ttl) for verb in ("restore", "push") for ttl in ("60s", "5s", "")]), []))
