"""Writes a cluster file, a drill's plan and the list of machines. Machines are numbered: servers', the log's, generators', the rest."""
import argparse
import json
import pathlib
import re
import tomllib
import uuid

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=pathlib.Path)
parser.add_argument("--host", required=True, help="with {} for a machine's number")
parser.add_argument("--data", required=True)
parser.add_argument("--plan", required=True, type=pathlib.Path)
for name, default in dict(servers=300, server_machines=30, logs=3, port=7000).items():
    parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
a = parser.parse_args()
plan_text = a.plan.read_text()
plan = tomllib.loads(plan_text)
a.generators = plan["generators"]
REGIONS = ["east", "central", "west"]
machines, nodes = [], []


def machine(kind, region, **more):
    machines.append(dict(kind=kind, region=region, host=a.host.format(len(machines)), nodes=[], **more))
    return machines[-1]


def node(on, role, name, zone):
    port = a.port + 4 * (len(on["nodes"]) if "{}" in a.host else len(nodes))
    on["nodes"].append(dict(role=role, name=name, port=port))
    nodes.append(dict(name=name, role=role, region=on["region"], zone=zone, host=on["host"], port=port, dir=f"{a.data}/{name}"))


for region in REGIONS:
    own = [machine("server", region) for _ in range(a.server_machines)]
    for i in range(a.servers):
        node(own[i % len(own)], "server", f"{region}-s{i}", f"z{i % 3}")
for region in REGIONS:
    for i in range(a.logs):
        node(machine("log", region), "log", f"{region}-l{i}", f"z{i % 3}")
for r, region in enumerate(REGIONS):
    for i in range(a.generators):
        machine("generator", region, generator=r * a.generators + i)
for region in REGIONS:
    node(machine("controller", region), "controller", f"{region}-c", "z0")
machine("conductor", REGIONS[0])

# The drill pauses and kills the machines of a zone's first servers, so each machine's servers are listed together.
order = {m["host"]: i for i, m in enumerate(machines)}
nodes.sort(key=lambda n: order[n["host"]])
text = f'format = 1\nid = "{uuid.uuid4()}"\nvoters = {3 if a.logs >= 3 else 1}\n'
for n in nodes:
    text += "\n[[nodes]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in n.items())
    text += 'listen = "0.0.0.0"\n' if not a.host.startswith("127.") else ""
a.folder.mkdir(parents=True, exist_ok=True)
(a.folder / "cluster.toml").write_text(text)
(a.folder / "machines.json").write_text(json.dumps(dict(machines=machines, pushers=3 * a.generators, plan=plan)))
(a.folder / "plan.toml").write_text(plan_text)
# The floor beside the drill sends a quarter of its reads.
load = re.sub(r"(?m)^\w+_per_second.*\n", "", plan_text.partition("[load]\n")[2])
(a.folder / "echo.toml").write_text(
    f"{load}reads_per_second = {plan['load']['reads_per_second'] / a.generators / 4}\nseconds = {sum(plan['seconds'].values())}\n")
print(len(machines), "machines:", ", ".join(f"{sum(m['kind'] == kind for m in machines)} {kind}" for kind in dict.fromkeys(m["kind"] for m in machines)))
