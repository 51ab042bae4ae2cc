"""Ten correct pushes as of whole seconds, over a stream of puts. It exits with 1 if one is refused. Run it from a checkout's root.

It judges journal/trials/W664-stop-at-a-close-put.patch. RATE is the puts a second."""
import datetime
import sys
sys.path[:0] = ["journal/trials/bugs"]
from restores_kit import *

RATE = int(os.environ.get("RATE", 1000))
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 2)
    rows = [{"id": f"k{i}", "n": -1} for i in range(1000)]
    c.push(rows)
    for _ in range(50):
        c.write({"key": "k0", "value": {"n": 0}})
    began, sent = time.time(), 0
    while time.time() < began + 14:
        due = int((time.time() - began) * RATE) - sent
        if due:
            c.write(*[{"key": f"k{i % 1000}", "value": {"n": i}} for i in range(sent, sent + due)])
            sent += due
        time.sleep(0.001)
    refused = 0
    for second in range(int(began) + 3, int(began) + 13):
        done = c.push(rows, "--as-of", datetime.datetime.fromtimestamp(second, datetime.UTC).isoformat(), check=False)
        print(done.returncode, " ".join(done.stderr.split()), flush=True)
        refused += done.returncode != 0
    verdict([f"{refused} of 10 correct pushes were refused, over {sent} puts"] if refused else [])
