"""Reads that gevent's Timeout cancels never count against a frozen gateway, so all fail while the next gateway is well (promise 195).
ALARM=1 cancels them by a signal instead. CONTROL=1 cancels them by asyncio's timeout."""
import os, signal, sys
ALARM = os.environ.get("ALARM") == "1"
if os.environ.get("CONTROL") != "1" and not ALARM:
    import gevent.monkey
    gevent.monkey.patch_all(aggressive=False)
import asyncio, time
sys.path[:0] = ["../shared/bugs/lib", "clients/python/src"]
import tarn
from plain import CONTROL, NAME, Plain, setup, verdict


def late(*_):
    raise Late


class Late(Exception):
    pass


def read(dataset):
    try:
        if CONTROL:
            return asyncio.run(asyncio.wait_for(dataset.get("k"), 2))
        if not ALARM:
            with gevent.Timeout(2, Late):
                return dataset.get("k")
        signal.signal(signal.SIGALRM, late)
        signal.alarm(2)
        return dataset.get("k")
    except (Late, asyncio.TimeoutError):
        return None
    finally:
        signal.alarm(0)


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": "k", "n": 1}])
    c.get("k"), c.get("k", region="west")
    dataset = (tarn.AsyncClient if CONTROL else tarn.Client)([c.urls["east"], c.urls["west"]]).records(NAME)
    setup(read(dataset), "no read before the fault")
    c.pause(c.nodes(role="gateway", region="east"))
    # 50 s, which is past the client's own timeout.
    failed = sum(read(dataset) is None for _ in range(25))
    c.get("k", region="west")
print(f"{failed} of 25 reads failed")
verdict(["the client never tried the second gateway, which was well"] if failed > 3 else [])
