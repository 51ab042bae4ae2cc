"""While a purge rewrites a push and a patch, its prefixes are erased again, and others for the first time. Once an erasure is called purged, no server may have its rows' bytes."""
import random, sys
sys.path.insert(0, "journal/trials/bugs")
from changes_kit import *

with One() as c:
    d = Dataset(c, NAME, "--partitions", 1, "--purge-within", "20s")
    members, servers = [f"m{m}" for m in range(2_000)], [server["dir"] for server in c.nodes(role="server")]

    def rows(column):
        return {(m, column): f"{NAME}-secret-{number % 10}-" + random.randbytes(8_000).hex() for number, m in enumerate(members)}

    def holders(group):
        return subprocess.run(["grep", "-rlF", f"{NAME}-secret-{group}-", *servers], capture_output=True, text=True).stdout.split()

    def erase(group):
        return d.post("erase", prefixes=[[m] for m in members[group::10]])["erasure"]

    def waits(number):
        return d.run("erase", NAME, "--status", number)["waiting_for"]

    d.push(rows("pushed"), "--no-compress")
    d.push(rows("patched"), "--patch", "--as-of", d.cut())
    (copy := Copy(d)).catch_up()
    first, later, end = erase(0), None, time.time() + 150
    while waits(first):
        setup(time.time() < end, "no purge")
        if "a running rewrite" in waits(first) and later is None:
            erase(0)
            later = erase(1)
    setup(later, "no rewrite was seen")
    bugs = [f"erasure {first} is purged, and {file} has its rows" for file in holders(0)]
    setup(until(lambda: not waits(later), 150), "no second purge")
    bugs += [f"erasure {later} is purged, and {file} has its rows" for file in holders(1)]
    setup(holders(2), "the search finds nothing")
    left = {m for m, _ in copy.catch_up()}
    verdict(bugs + [f"the consumer has {len(left)} of 1,600 members"] * (left != {m for number, m in enumerate(members) if number % 10 > 1}))
