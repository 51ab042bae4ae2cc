"""One neighbour's bad link holds up a rebuild, though another neighbour and the log are well (promises 51, 175).

A region has three servers and 90 MB of streamed rows. What east-server-1 sends passes a link of 500 kbit/s, with a short queue.
east-server-3 then comes back empty. CONTROL=1 leaves the link alone. It needs a network namespace and tc.
Run it from a checkout's root, or from a release's build folder."""
import sys
sys.path.insert(0, "../shared/bugs/servers")
from kit import *

own_network()
KBIT, PATIENCE_S = int(os.environ.get("KBIT", 500)), int(os.environ.get("PATIENCE_S", 45))
sh("ip link set lo mtu 1500 gso_max_size 3000")
os.environ.update(TARN_CROWDED="1", TARN_JAVA_OPTS="-Xmx400m -XX:ActiveProcessorCount=8")
with OneRegion(servers=3) as c:
    schema = c.scratch / "row.avsc"
    schema.write_text(json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "v", "type": "string"}]}))
    c.run("dataset", "create", NAME, "--key", "id", "--schema", schema, "--partitions", 3)
    gateway = c.gateway("east")
    for first in range(0, 9000, 300):
        body = {"writes": [{"key": i, "value": {"v": os.urandom(5000).hex()}} for i in range(first, first + 300)]}
        setup(until(lambda: gateway.post(NAME, "write", body)[0] == 200, 40), "no write")
    time.sleep(3)
    slow, sound, new = c.nodes(role="server")
    c.kill([new])
    time.sleep(1)
    c.wipe([new])
    if not CONTROL:
        sh(f"tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate {KBIT}kbit")
        sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port(slow)} 0xffff flowid 1:10")
        sh("tc qdisc add dev lo parent 1:10 bfifo limit 20000")
    starting, began = start(c, [new], c.env["TARN_JAVA_OPTS"]), time.time()

    def ready():
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{port(new) + 3}/ready", timeout=2).status == 200
        except OSError:
            return False

    def mib(node):
        return int(subprocess.run(["du", "-sb", node["dir"]], capture_output=True, text=True).stdout.split()[0]) >> 20

    while not (whole := until(ready, 10)) and time.time() - began < PATIENCE_S:
        print(f"{time.time() - began:3.0f} s: {mib(new)} of {mib(sound)} MiB", flush=True)
    starting.terminate()
    print(f"ready: {whole}, after {time.time() - began:.0f} s, with {mib(new)} of {mib(sound)} MiB")
    if not whole:
        print(c.run("status", NAME, check=False).stdout)
    verdict([] if whole else [f"the emptied server is not whole after {PATIENCE_S} s"])
