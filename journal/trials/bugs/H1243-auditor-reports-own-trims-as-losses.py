"""The controller records that the log has lost records, though only its own janitor trimmed or deleted. It is a race: run it on few, busy cores.
CONTROL=1 has no checkpoints, and so no trims."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../../shared/bugs/lib"]
from plain import *

class OneRegion(Plain):
    def up(self):
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--servers", 1, "--port", self.port)

with OneRegion() as c:
    log = pathlib.Path(c.nodes(role="controller")[0]["log"])
    for i in range(12):
        gateway = c.gateway("east")
        gateway.connection.request("PUT", f"/v1/datasets/d{i}", json.dumps({"bytes": True, "partitions": 2, "checkpoint_ms": 3_600_000 if CONTROL else 1000}))
        setup((reply := gateway.connection.getresponse()).status < 300, reply.read())
        setup(gateway.post(f"d{i}", "write", {"writes": [{"key": "a", "value": "YQ=="}]})[0] == 200, "no write")
    verdict(until(lambda: [line for line in log.read_text().splitlines() if "ERROR Auditor" in line], 130))
