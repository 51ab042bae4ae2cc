"""Writes a cluster file, a drill's plan and the list of machines. Machines are numbered: servers', the log's, generators', the rest."""
import argparse
import json
import pathlib
import uuid

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=pathlib.Path)
parser.add_argument("--host", required=True, help="with {} for a machine's number")
parser.add_argument("--data", required=True)
for name, default in dict(servers=1500, server_machines=48, logs=12, generators=23, partitions=7500, recorded=2000, keys=1_200_000,
                          reads=900, writes=1500, port=7000).items():
    parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
a = parser.parse_args()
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
(a.folder / "machines.json").write_text(json.dumps(dict(machines=machines, pushers=3 * a.generators)))
load = f"keys = {a.keys}\npartitions = {a.partitions}\nvalue_bytes = 15360\nbatch_keys = 100\nskew = 0.8\nwarmup_seconds = 40\n"
(a.folder / "plan.toml").write_text(f"""generators = {a.generators}
clients = {3 * a.generators}
recorded_partitions = {a.recorded}
recorded_keys = 50_000
recorded_rate = 60
[seconds]
steady = 20
rollout = 110
pause = 30
drain = 70
restored = 20
loss = 50
[load]
{load}reads_per_second = {a.reads}
writes_per_second = {a.writes}
""")
(a.folder / "echo.toml").write_text(f"{load}reads_per_second = {a.reads / a.generators / 4}\nseconds = 300\n")
