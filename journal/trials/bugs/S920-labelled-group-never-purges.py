"""In a group with labels, an erased row is never purged (promise 120). CONTROL=1 pushes without labels."""
import sys
sys.path.insert(0, "../shared/bugs/lib")
from plain import *

with Plain(servers=1) as c:
    group, members, secret = NAME + "g", [NAME + "a", NAME + "b"], f"SECRET-{NAME}"
    schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "s", "type": "string"}]}
    for name in members:
        c.run("dataset", "create", name, "--key", "id", "--schema", c.file("row.avsc", json.dumps(schema)), "--partitions", 1, "--purge-within", "20s")
    c.run("group", "create", group, *members)

    def roll_out(model):
        for name in members:
            rows = [{"id": "k", "s": secret if name == members[0] else "x"}, {"id": "other", "s": model}]
            c.run("push", name, c.file("rows.jsonl", "".join(json.dumps(r) + "\n" for r in rows)), "--hold", "--as-of", "now", *([] if CONTROL else ["--label", model]))
        return c.run("activate", group, check=False, timeout=90)

    def holders():
        found = subprocess.run(["grep", "-rlas", secret, *folders], capture_output=True, text=True).stdout.split()
        return [os.path.relpath(f, c.dir) for f in found]
    folders = [n["dir"] for n in c.nodes(role="server")]
    for model in "m1", "m2":
        setup(roll_out(model).returncode == 0, "no rollout")
    setup(holders(), "the value isn't stored in the clear")
    status, erased = c.gateway("east").post(members[0], "erase", {"keys": ["k"]})
    setup(status == 200, erased)
    began = time.time()
    until(lambda: not holders() or time.sleep(2), 100)
    bugs = [f"five times --purge-within later, the value is in {f}" for f in holders()]
    print(f"after {time.time() - began:.0f} s:", c.run("erase", members[0], "--status", 1, check=False).stdout, c.run("versions", members[0]).stdout, flush=True)
    verdict(bugs)
