"""In a group with labels, the checkpoint of the previous model's version never ends (promise 80). CONTROL=1 pushes without labels."""
import sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *

with Plain(servers=1) as c:
    group, members = NAME + "g", [NAME + "a", NAME + "b"]
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "s", "type": "string"}]}
    for name in members:
        c.run("dataset", "create", name, "--key", "id", "--schema", c.file("row.avsc", json.dumps(schema)), "--partitions", 1)
    c.run("group", "create", group, *members)

    def roll_out(model):
        for name in members:
            c.run("push", name, c.file("rows.jsonl", json.dumps({"id": "k", "s": model}) + "\n"), "--hold", "--as-of", "now", *([] if CONTROL else ["--label", model]))
        return c.run("activate", group, check=False, timeout=90)
    for model in "m1", "m2":
        setup(roll_out(model).returncode == 0, "no rollout")
    c.run("dataset", "set", members[0], "--checkpoint", "10s")
    for second in range(45):
        c.gateway("east").post(members[0], "write", {"writes": [{"key": "w", "value": {"s": str(second)}}]})
        time.sleep(1)

    def sealed():
        listed = c.run("versions", members[0]).stdout
        print(listed, flush=True)
        return {line.split()[0] for line in listed.splitlines() if " sealed " in line and " checkpoint " in line}
    first = sealed()
    for second in range(30):
        c.gateway("east").post(members[0], "write", {"writes": [{"key": "w", "value": {"s": str(second)}}]})
        time.sleep(1)
    verdict([f"checkpoint {push} is still sealed 30 s later" for push in first & sealed()])
