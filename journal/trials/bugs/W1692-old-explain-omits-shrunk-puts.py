"""Release 0.5.0's `explain` takes a put that the log has stored against earlier ones for a malformed record, and leaves it out without a word.
It needs TARN_PREVIOUS_RELEASE. CONTROL=1 asks this release. RUNNING names a local cluster that is up."""
import random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

PROSE = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 900))
with One() as c:
    c.create({"n": "long", "text": "string"}, "--partitions", 1)
    for n in range(12):
        c.write({"key": f"k{n}", "value": {"n": n, "text": PROSE}})
    c.read("k11")
    told = subprocess.run([TARN if CONTROL else OLD, "explain", NAME, "k11", "--json"], env=c.env, text=True, capture_output=True)
    verdict(["it exits with 0, and lists no write"] if told.returncode == 0 and not json.loads(told.stdout)["writes"] else [])
