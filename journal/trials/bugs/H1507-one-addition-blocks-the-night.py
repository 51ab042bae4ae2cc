"""Stands in for nightly_push_is_refused_for_good_after_one_addition.py, whose bare --confirm is refused. Run it from a checkout's root.

It follows the refusal's advice, and then also demands that later writes still count. CONTROL=1 gives the addition an event time, and confirms nothing."""
import datetime, re, sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *

now = lambda: datetime.datetime.now(datetime.timezone.utc).isoformat()
with Plain(servers=1) as c:
    c.create({"views": "long"}, "--partitions", 1)
    rows = [{"id": f"k{i}", "views": 0} for i in range(200)]
    c.push(rows)
    c.write({"key": "k0", "add": {"views": 1}, "at": now()})
    time.sleep(3)
    c.write({"key": "k1", "add": {"views": 1}, **({"at": now()} if CONTROL else {})})
    midnight = now()
    time.sleep(3)
    session = c.write({"key": "k2", "add": {"views": 1}}, {"key": "k3", "value": {"views": 7}})
    done = c.push(rows, "--as-of", midnight, check=False)
    setup((done.returncode == 0) == CONTROL, f"the first try: {done.stderr[-160:]}")
    advice = re.findall(r"--confirm=[\w@-]+", done.stderr)
    if done.returncode:
        done = c.push(rows, "--as-of", midnight, *advice, check=False)
    found = [row["views"] for row in c.get("k0", "k2", "k3", session=session)["values"]]
    verdict([f"refused in spite of {advice}: {' '.join(done.stderr.split())[-300:]}"] if done.returncode
            else [f"writes far from the time read {found}"] * (found != [0, 1, 7]))
