"""A JSON Lines export is pushed with --hold. Its dataset then erases a key. The canary, and then the activation, serve that key without asking.

AVRO=1 (or CONTROL=1) exports Avro: the canary is refused, and the activation erases the key."""
import sys
sys.path[:0] = ["../shared/bugs/recovery"]
from kit import *

COPY, ANN = NAME + "b", NAME + "ann"
with Plain(servers=1) as c:
    c.create({"city": "string"}, "--partitions", 1)
    c.push({"id": k, "city": "Oslo"} for k in (ANN, "bob"))
    c.call("erase", keys=[NAME + "earlier"])  # So the file names its dataset.
    export = c.scratch / ("m.avro" if CONTROL or os.environ.get("AVRO") else "m.jsonl")
    c.run("export", NAME, export)
    twin(c, COPY, "--partitions", 1)
    c.run("push", COPY, export, "--hold")
    setup(c.call("erase", keys=[ANN])[0] == 200, "no erasure")
    bugs = []
    for what, words in ("canary", ["--canary", "east"]), ("activation", []):
        if show(c, "activate", COPY, *words).returncode == 0 and (row := fresh(c, COPY, [ANN])[0]):
            bugs.append(f"the {what} serves the erased key: {row}")
    c.run("dataset", "delete", COPY, "--confirm")
    verdict(bugs)
