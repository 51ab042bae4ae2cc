"""`tarn dataset grow` never ends once a checkpoint has passed a patch. CONTROL=1 has the patch, but no checkpoint."""
import sys
sys.path[:0] = ["../shared/bugs/lib"]
from plain import *

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1, "--checkpoint", "1h" if CONTROL else "4s")
    c.push([{"id": "a", "n": 1}], "--patch")
    for _ in range(24):
        c.write({"key": "b", "value": {"n": 1}})
        time.sleep(.5)
    began = time.time()
    try:
        print(c.run("dataset", "grow", NAME, "--partitions", 2, timeout=75).stdout, round(time.time() - began), "s")
    except subprocess.TimeoutExpired as late:
        verdict([f"the growth hasn't ended after 75 s: {late.stderr}"])
    verdict([])
