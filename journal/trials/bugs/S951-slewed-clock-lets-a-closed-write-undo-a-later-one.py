"""After a time daemon has slewed a gateway's clock forward by 1.5 s, a write whose caller hung up lands on top of a later, saved one.

The gateway's link to the leader stalls for 1.9 s with the write in it. CONTROL=1 leaves the slew out."""
from clocks_kit import *

with wide() as c:
    c.step("west-gateway-1", -1.5)
    flowing = c.detour("west-gateway-1", "east-log-1")
    (c.dir / "row.avsc").write_text(json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "s", "type": "string"}]}))
    c.tarn("dataset", "create", "d", "--key", "id", "--schema", c.dir / "row.avsc", "--partitions", 1, "--home", "east").check_returncode()
    for region in ("east", "west") * 3:
        assert c.put(region, "d", ["warm"])[0] == 200
    time.sleep(18 if CONTROL else c.slew("west-gateway-1", 1.5))
    keys = [f"k{i}" for i in range(5)]
    for key in keys:
        flowing.clear()
        began = time.time()
        time.sleep(.05)
        caller = http.client.HTTPConnection(f"{c.args.net}.0.1", c.nodes["west-gateway-1"]["port"])
        caller.request("POST", "/v1/datasets/d/write", json.dumps({"writes": [{"key": key, "value": {"s": "old"}}]}), {"Content-Type": "application/json"})
        time.sleep(.3)
        caller.close()
        time.sleep(.1)
        later = threading.Thread(target=lambda: statuses.append(c.put("east", "d", [key], "new")[0]))
        statuses = []
        later.start()
        time.sleep(began + 1.9 - time.time())
        flowing.set()
        later.join()
        assert statuses == [200], statuses
        time.sleep(3)
    time.sleep(5)
    read = {region: c.values(region, "d", keys) for region in REGIONS}
print(read)
undone = read["east"].count("old")
print(f"BUG: {undone} of {len(keys)} saved writes were undone by one whose caller had hung up before they began" if undone else "ok")
sys.exit(bool(undone))
