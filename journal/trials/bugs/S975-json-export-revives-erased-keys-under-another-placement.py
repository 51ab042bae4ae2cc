"""An export in JSON Lines brings an erased key back, without asking, in a dataset with another --place-by.

WRITE=1 loads it by `tarn write`. JOINED=1 keeps the placement, and joins the export to the end of another file, as `cat` does.
CONTROL=1 keeps the placement, and AVRO=1 exports Avro: both are refused."""
import sys
sys.path[:0] = ["../shared/bugs/spark", "../shared/bugs/lib"]
from source import Source, values
from plain import *

COPY, ANN = NAME + "b", NAME + "ann"
JOINED = os.environ.get("JOINED") == "1"

with Plain(servers=1) as c:
    c.run("dataset", "create", NAME, "--key", "member,item", "--partitions", 2)
    c.push([{"member": ANN, "item": 1, "city": "Oslo"}, {"member": "bob", "item": 1, "city": "Rome"}])
    export = c.scratch / ("seen.avro" if os.environ.get("AVRO") else "seen.jsonl")
    c.run("export", NAME, export)
    c.run("erase", NAME, f"{ANN},1")
    if JOINED:
        export = c.file("all.jsonl", '{"member": "eve", "item": 1, "city": "Bonn"}\n' + export.read_text())
    c.run("dataset", "create", COPY, "--key", "member,item", "--partitions", 2, *([] if CONTROL or JOINED else ["--place-by", "member"]))
    done = c.run("write" if os.environ.get("WRITE") else "push", COPY, export, check=False)
    print("load:", done.returncode, " ".join((done.stdout + done.stderr).split())[-300:])
    row = values(c, COPY, [ANN, 1])[0] if done.returncode == 0 else None
    c.run("dataset", "delete", COPY, "--confirm")
    verdict([f"the erased key is served again: {row}"] if row else [])
