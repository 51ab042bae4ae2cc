"""A held patch can't be read in the region that tries a canary: each read fails at its timeout (promises 29 and 102). CONTROL=1 tries the canary in another region."""
import json, sys, time
sys.path[:0] = ["../shared/bugs/lib", "clients/python/src"]
import tarn
from plain import CONTROL, NAME, Plain, setup, verdict

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": "k", "n": 1}])
    full = json.loads(c.push([{"id": "k", "n": 2}], "--hold", "--json").stdout)["push"]
    patch = json.loads(c.push([{"id": "k", "n": 3}], "--hold", "--patch", "--json").stdout)["push"]
    c.run("activate", NAME, "--push", full, "--canary", "central" if CONTROL else "east")
    time.sleep(2)
    bugs = []
    for region in ("west", "east", "east"):
        began = time.time()
        try:
            value = tarn.Client(c.urls[region]).records(NAME).held(patch).get("k").value
            setup(value == {"n": 3}, f"the patch read as {value}")
            print(region, "read", value)
        except tarn.TarnError as error:
            bugs.append(f"{region} failed after {time.time() - began:.0f} s: {error}")
verdict(bugs)
