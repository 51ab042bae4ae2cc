"""With slow syncs on the log's disks, writers of the same keys starve each other until their writes fail (promise 53).

SYNC lists the delays of a sync in ms. CONTROL=1 gives each gateway keys of its own."""
import collections, random, sys, threading
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
from logkit import *

SECONDS, failures = int(os.environ.get("SECONDS_EACH", 30)), 0


def caller(region, number, end, results):
    while time.time() < end:
        # Half of the callers write hot keys, and the others keys that nobody else has.
        hot = number % 2 == 0
        key = f"{region if CONTROL else ''}hot{random.randrange(3)}" if hot else f"{region}{random.random()}"
        began = time.time()
        status, answer = s.put(region, "d", key, 1)
        results.append((region, hot, status, time.time() - began))
        time.sleep(random.random() / 5)


with KitSite(gateways=REGIONS).up() as s:
    s.dataset("d", int(os.environ.get("PARTITIONS", 12)))
    for region in REGIONS:
        s.write_all("d", [f"{region}{n}" for n in range(48)], region=region)
    for ms in map(int, os.environ.get("SYNC", "0 500").split()):
        for name in s.names(role="log"):
            s.slow_disk(name, ms or None, "-stream-")
        results, end = [], time.time() + (SECONDS if ms else 8)
        threads = [threading.Thread(target=caller, args=(r, n, end, results)) for r in REGIONS for n in range(32)]
        [t.start() for t in threads], [t.join() for t in threads]
        print(f"syncs of {ms} ms, load average {os.getloadavg()[0]:.0f}")
        for region in REGIONS:
            for hot in (True, False):
                mine = [r for r in results if r[:2] == (region, hot)]
                times = sorted(r[3] for r in mine)
                print(f"  {region:8}{'hot' if hot else 'own'} keys: {dict(collections.Counter(r[2] for r in mine))}, median {times[len(times) // 2]:.2f} s, longest {times[-1]:.1f} s", flush=True)
        failures += sum(r[2] != 200 for r in results)
    require(not failures, f"BUG: {failures} writes failed")
    print("ok")
