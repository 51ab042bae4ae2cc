"""While the only server is down, a default changes from 1 to 2, and a client that knows of it leaves the field out. CONTROL=1 leaves the server up."""
from rig import *
import json
with Rig(["east-log-1", "east-controller-1", "east-server-1"]) as r:
    for n in r.names: r.start(n)
    def schema(default):
        fields = [{"name": "id", "type": "long"}, {"name": "w", "type": "long", "default": default}, {"name": "a", "type": "long", "default": 0}]
        (r.dir / "s.avsc").write_text(json.dumps({"type": "record", "name": "R", "fields": fields}))
        return r.dir / "s.avsc"
    r.create("s", "--key", "id", "--schema", schema(1), "--partitions", 2)
    d = r.driver(program="Schemas.java"); ask(d, "put 1 a 1"); say(ask(d, "join"))
    if not os.environ.get("CONTROL"): r.kill("east-server-1")
    r.tarn("dataset", "schema", "s", schema(2))
    while ask(d, "schemas") != "2": time.sleep(.5)
    ask(d, "put 2 a 5"); time.sleep(1)
    if "east-server-1" not in r.up: r.start("east-server-1")
    say(ask(d, "join"))
    for _ in range(20):
        if (row := ask(d, "get 2")).startswith("{"): break
        time.sleep(1)
    say(row)
    sys.exit(0 if json.loads(row)["w"] == 2 else 1)
