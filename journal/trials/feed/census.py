#!/usr/bin/env python3
"""census.py FOLDER [SECONDS]: the CPU, memory, threads and descriptors of a running local cluster, by role and by kind of thread."""
import collections, os, pathlib, re, sys, time

home, seconds = pathlib.Path(sys.argv[1]), float(sys.argv[2]) if sys.argv[2:] else 5
roles = {f.read_text().strip(): f.name.split("-")[1] for f in home.glob("pids/*.pid")}
roles = {pid: role for pid, role in roles.items() if os.path.exists(f"/proc/{pid}")}


def sample():
    found = {}
    for pid, role in roles.items():
        for task in os.listdir(f"/proc/{pid}/task"):
            try:
                kind = re.sub(r"[-#\d]+$", "", open(f"/proc/{pid}/task/{task}/comm").read().strip())
                used, _, turns = open(f"/proc/{pid}/task/{task}/schedstat").read().split()
                found[task] = role, kind, int(used), int(turns), time.time()
            except OSError:
                pass
    return found


before, _, after = sample(), time.sleep(seconds), sample()
kinds = collections.defaultdict(lambda: collections.defaultdict(collections.Counter))
for task, (role, kind, used, turns, at) in after.items():
    _, _, used0, turns0, at0 = before.get(task, (0, 0, 0, 0, at - seconds))
    kinds[role][kind].update(n=1, cpu=(used - used0) / 1e9 / (at - at0), wakes=(turns - turns0) / (at - at0))
for role, of in sorted(kinds.items()):
    pids, total = [pid for pid in roles if roles[pid] == role], sum(of.values(), collections.Counter())
    gb = sum(int(open(f"/proc/{pid}/status").read().split("RssAnon:")[1].split()[0]) for pid in pids) / 2**20
    print(f"{len(pids)} {role}: {total['cpu']:.3f} cores, {gb:.1f} GB, {total['n']} threads, {sum(len(os.listdir(f'/proc/{pid}/fd')) for pid in pids)} descriptors")
    print("  cores (wakes/s):", ", ".join(f"{k} {v['cpu']:.3f} ({v['wakes']:.0f})" for k, v in sorted(of.items(), key=lambda e: -e[1]["cpu"])[:9]))
    print("  threads:", ", ".join(f"{k} {v['n']}" for k, v in sorted(of.items(), key=lambda e: -e[1]["n"])[:14 if role == "server" else 4]))
