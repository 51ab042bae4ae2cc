"""A gateway's wall clock, which was 10 s fast, is stepped back to the right time. A Python write that then times out in a proxy lands on top of a later, saved one.

FIRST=1: no step. The gateway's clock is 10 s slow, and the write is the client's first call to it. CONTROL=1: the clock stays 10 s fast."""
from clocks_kit import *
import tarn

FIRST, flowing = os.environ.get("FIRST") == "1", threading.Event()


def pipe(source, sink, held):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            held and flowing.wait()
            sink.sendall(data)
    # As a proxy that waits for the answer before it looks at its client again.
    time.sleep(2)
    sink.close()


def proxy(listener, to):
    while True:
        near, far = listener.accept()[0], socket.create_connection(to)
        for way in ((near, far, True), (far, near, False)):
            threading.Thread(target=pipe, args=way, daemon=True).start()


with wide() as c:
    host = f"{c.args.net}.0.1"
    c.step("east-gateway-1", -10 if FIRST else 10)
    c.create("d", 1)
    assert all(c.put(region, "d", ["warm"])[0] == 200 for region in REGIONS)
    flowing.set()
    threading.Thread(target=proxy, args=(socket.create_server((host, c.args.port + 120)), (host, c.nodes["east-gateway-1"]["port"])), daemon=True).start()
    east = tarn.Client(f"http://{host}:{c.args.port + 120}", timeout=2).records("d")
    west = tarn.Client(f"http://{host}:{c.nodes['west-gateway-1']['port']}").records("d")
    if not FIRST:
        east.put("k", {"s": "first"})
        CONTROL or c.step("east-gateway-1", 0)
    flowing.clear()
    try:
        east.put("k", {"s": "old"})
        sys.exit(2)
    except tarn.OutcomeUnknownError as error:
        print("the old write:", error)
    time.sleep(1)
    west.put("k", {"s": "new"})
    flowing.set()
    time.sleep(6)
    read = {region: c.values(region, "d", ["k"])[0] for region in REGIONS}
print(f"BUG: the write that had timed out undid the later one: {read}" if "old" in read.values() else f"ok: {read}")
sys.exit("old" in read.values())
