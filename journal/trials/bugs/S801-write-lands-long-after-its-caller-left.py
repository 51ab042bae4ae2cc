"""A write lands over 20 s after its caller closed the connection, and undoes a write that waited out the manual's 15 s (promises 166 and 1).

East's gateway has not written to the dataset yet. It is cut off from all log nodes for 11 s, and from the leader for 11 s more.
CONTROL=1 lets that gateway write once beforehand, so that its producer knows the topic and takes the write at once."""
import socket, sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
from logkit import *


def at(second):
    time.sleep(max(0, closed + second - time.monotonic()))


def cut(*names):
    (s.dir / "east-gateway-1.cut").write_text("".join(s.nodes[name]["host"] + " " for name in names))


with KitSite(gateways=("east", "central")).up() as s:
    s.dataset("d", 1)
    s.run("dataset", "set", "d", "--home", "central")
    setup(until(lambda: s.streams()[0]["leader"] == "central-log-1", 90), "central doesn't lead")
    s.dataset("other", 3)
    setup(s.write("d" if CONTROL else "other", "warm", region="east")[0] == 200, "east can't write")
    cut(*s.names(role="log"))
    time.sleep(.5)
    body = json.dumps({"writes": [{"key": "k", "value": {"n": 1, "s": "old"}}]})
    with socket.create_connection((s.nodes["east-gateway-1"]["host"], s.port)) as caller:
        caller.sendall(f"POST /v1/datasets/d/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        time.sleep(.5)
    closed = time.monotonic()
    at(10)
    cut("central-log-1")
    at(19)
    setup(s.write("d", "k", "new")[0] == 200, "the newer write wasn't saved")
    at(21)
    s.mend()
    at(32)
    values = [s.value(region, "d", "k")[0] for region in ("east", "central")]
    setup(all(values), "no read")
    seen = f"'new' was sent 19 s after the first caller had closed, and was saved; the key reads {[value['s'] for value in values]}"
    require(all(value["s"] == "new" for value in values), "BUG: " + seen)
    print("ok:", seen)
