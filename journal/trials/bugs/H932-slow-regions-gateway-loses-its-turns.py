"""West's links are slow, and all three gateways write the same few keys. On 0.4.0 no write fails.

DELAYS lists the one-way delays in ms. CONTROL=1 gives west keys of its own."""
import collections, random, threading, time
from writers_kit import *

failures = 0


def caller(region, number, start, results):
    while time.time() < start + 40:
        hot = number % 2 == 0
        key = f"{'w' * (CONTROL and region == 'west')}hot{random.randrange(8)}" if hot else f"{region}{random.random()}"
        began = time.time()
        status, answer = c.put(region, "d", [key])
        if began > start + 20:
            results.append((region, hot, status, time.time() - began))
        time.sleep(random.random() / 5)


with wide() as c:
    c.create("d", 6)
    for region in REGIONS:
        c.put(region, "d", [f"{region}{n}" for n in range(48)])
    for ms in map(int, os.environ.get("DELAYS", "600 900 980").split()):
        c.links("west", ms)
        results, start = [], time.time()
        threads = [threading.Thread(target=caller, args=(r, n, start, results)) for r in REGIONS for n in range(16)]
        [t.start() for t in threads], [t.join() for t in threads]
        print(f"west is {ms} ms away, load average {os.getloadavg()[0]:.0f}; writes begun 20 s or more into that:")
        for region in REGIONS:
            for hot in (True, False):
                mine = [r for r in results if r[:2] == (region, hot)]
                times = sorted(r[3] for r in mine) or [0]
                print(f"  {region:8}{'hot' if hot else 'own'} keys: {dict(collections.Counter(r[2] for r in mine))}, median {times[len(times) // 2]:.2f} s, longest {times[-1]:.1f} s", flush=True)
        failures += sum(r[2] != 200 for r in results)
print(f"BUG: {failures} writes failed" if failures else "ok")
sys.exit(bool(failures))
