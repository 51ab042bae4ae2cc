"""A time daemon slews a gateway's clock forward by 0.3 s. From then on, for minutes, its writes fail after 15 s, though no two writers share a key.

NODE=east-log-1 slews a log node's clock back instead, which fails some writes of all gateways. SECONDS_OFF and RATE change the slew. CONTROL=1 leaves it out."""
from clocks_kit import *

NODE, OFF = os.environ.get("NODE", "east-gateway-1"), float(os.environ.get("SECONDS_OFF", .3))
by = OFF if "gateway" in NODE else -OFF
with wide() as c:
    c.step(NODE, -by)
    c.create("d", 3)
    calls, done = [], threading.Event()

    def write(region):
        while not done.wait(.1):
            began = time.time()
            status, answer = c.put(region, "d", [f"{region}{i}" for i in range(12)])
            calls.append((region, began, status, answer))
    threads = [threading.Thread(target=write, args=[region], daemon=True) for region in REGIONS]
    [thread.start() for thread in threads]
    time.sleep(12)
    assert {region for region, _, status, _ in calls if status == 200} == set(REGIONS), calls
    if not CONTROL:
        time.sleep(c.slew(NODE, by, float(os.environ.get("RATE", 1 / 12))))
    right = time.time()
    time.sleep(float(os.environ.get("WATCH", 40)))
    done.set()
    [thread.join() for thread in threads]
late = [call for call in calls if call[1] > right + 5]
for region in REGIONS:
    own = [status for r, _, status, _ in late if r == region]
    print(f"{region}: from 5 s after all clocks were right again, {own.count(200)} writes were saved and {len(own) - own.count(200)} failed")
failed = [call for call in late if call[2] != 200]
print(f"BUG: the last began {failed[-1][1] - right:.0f} s after the slew: {failed[-1][2:]}" if failed else "ok")
sys.exit(bool(failed))
