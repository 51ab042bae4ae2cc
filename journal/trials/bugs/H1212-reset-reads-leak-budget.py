"""HTTP callers give up with a reset during a burst of large gets. Long after it, the idle gateway refuses every get of 10,000 keys.
CONTROL=1 has them close without a reset."""
import collections, json, os, socket, struct, time
from one_region import *
with One() as c:
    row = {f"clicks_on_sponsored_items_in_the_last_{i}_days": 1 for i in range(20)}
    dataset = c.define([{"name": name, "type": "int"} for name in row])
    keys = [str(i) for i in range(10000)]
    for start in range(0, 10000, 2000):
        dataset.write([tarn.Put(key, row) for key in keys[start:start + 2000]])
    address = "127.0.0.1", int(c.urls["east"].rpartition(":")[2])

    def probe():
        began = time.time()
        statuses = {}
        together(*[lambda n=n: statuses.update({n: c.call("get", keys=keys[:n])[0]}) for n in (10, 1000, 10000)])
        print("status by number of keys:", statuses, f"{time.time() - began:.1f} s", flush=True)
        return set(statuses.values()) == {200}

    def caller(count):
        body = json.dumps({"keys": keys[:count]}).encode()
        while time.time() < end:
            with socket.create_connection(address) as s:
                if not CONTROL:
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                s.sendall(b"POST /v1/datasets/%b/get HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%b" % (NAME.encode(), len(body), body))
                s.settimeout(2)
                try:
                    while s.recv(1 << 16):
                        time.sleep(.02)  # A link of about 25 Mbit/s.
                    outcomes["answered"] += 1
                except OSError:
                    outcomes["given up"] += 1

    setup(probe(), "no read before the burst")
    end, outcomes = time.time() + int(os.environ.get("SECONDS_OF_BURST", 15)), collections.Counter()
    together(*[lambda n=n: caller(n) for n in [10000] * 20 + [1000] * 6])
    print(outcomes)
    time.sleep(15)
    verdict([] if probe() or probe() else ["the idle gateway still refuses gets 35 s after the burst"])
