"""report.py FOLDER prints each phase's tail, and what the machines did until 90% had finished."""
import collections
import gzip
import itertools
import json
import pathlib
import re
import statistics
import sys

machines = [json.load(gzip.open(file)) for file in pathlib.Path(sys.argv[1]).glob("*/machine.json.gz")]
of = lambda kind: [m for m in machines if m["me"]["kind"] == kind]
zero = int(next(m["zero"] for m in machines if m["zero"]))
servers = [(m, name, s) for m in of("server") for name, s in m["series"].items()]
stamps = lambda text, words: [int(ms) / 1000 for ms in re.findall(rf"^@(\d+) {words}", text, re.M)]
nearest = lambda rows, t: min(rows, key=lambda row: abs(row["t"] - t))
seconds = machines[0]["seconds"]
START = dict(zip([*seconds, "end"], itertools.accumulate(seconds.values(), initial=0)))
DEATHS, LOSS, END = START["drain"] + 3, START["loss"], START["end"]


def use(m, start, end):
    a, b = nearest(m["rows"], start), nearest(m["rows"], max(end, start + 2))
    seconds = max(1, b["t"] - a["t"])
    user, nice, system, idle, io, irq, soft, steal = cpu = [y - x for x, y in zip(a["cpu"], b["cpu"])]
    own = {name: max(0, ticks - a["processes"].get(name, 0)) for name, ticks in b["processes"].items()}
    rig = sum(own.pop(name, 0) for name in ("sampler", "echo", "floor"))
    share = lambda ticks: 100 * ticks / max(1, sum(cpu))
    name = max(b["net"], key=lambda name: (name != "lo", sum(b["net"][name])))
    link = [(y - x) / seconds / 1e6 for x, y in zip(a["net"][name], b["net"][name])]
    return dict(tarn=share(sum(own.values())), tunnel=share(user + nice + system + irq + soft - sum(own.values()) - rig), rig=share(rig),
                stolen=share(steal), disk=share(io), idle=share(idle), mb_in=link[0], mb_out=link[1],
                disk_busy=(b["disk"][2] - a["disk"][2]) / seconds / 10, mb_disk=(b["disk"][1] - a["disk"][1]) * 512 / seconds / 1e6)


def show_use(start, end, regions=None):
    for kind in ("server", "log", "generator", "controller"):
        uses = [use(m, start, end) for m in of(kind) if not regions or m["me"]["region"] in regions]
        print(f"  {kind:10}", ", ".join(f"{k} {statistics.mean(u[k] for u in uses):.0f} ({max(u[k] for u in uses):.0f})" for k in uses[0]))


def phase(title, start, ends, regions=None):
    ends = sorted(ends, key=lambda end: end[0])
    if not ends:
        return
    half, most, last = (ends[int(q * (len(ends) - 1))][0] for q in (0.5, 0.9, 1))
    print(f"\n{title}, from second {start - zero:.0f}: {len(ends)}; half {half - start:.1f}, 90% {most - start:.1f}, last {last - start:.1f}")
    show_use(start, most, regions)
    tail = ends[int(0.99 * (len(ends) - 1)) if len(ends) > 500 else -4:]
    for host, count in collections.Counter(m["me"]["host"] for _, m in tail).most_common(5):
        m = next(m for _, m in tail if m["me"]["host"] == host)
        print(f"  last: {count} of {len(tail)} on {host}, {m['me']['region']}:", {k: round(v) for k, v in use(m, start, last).items()})
    print("  last by region:", {r: round(max(t for t, m in ends if m["me"]["region"] == r) - start, 1) for r in {m["me"]["region"] for _, m in ends}})


def points(s, key, start, end):
    return [(t, v) for t, v in zip(s["t"], s.get(key, [])) if start <= t <= end]


def threads(kind, start, end):
    total, count = collections.defaultdict(lambda: [0, 0]), 0
    for m in of(kind):
        rows = [row for row in m["rows"] if "threads" in row]
        a, b = nearest(rows, start), nearest(rows, end)
        count += len(m["me"]["nodes"]) or 1
        for name, times in b["threads"].items():
            for i in (0, 1):
                total[name][i] += max(0, times[i] - a["threads"].get(name, [0, 0])[i]) / max(1, b["t"] - a["t"])
    print(f"  {kind}, ms a second running/runnable:", ", ".join(
        f"{name} {run / count:.1f}/{wait / count:.1f}" for name, (run, wait) in sorted(total.items(), key=lambda e: -e[1][0])[:9]))


def in_server(start, end):
    counts = collections.Counter()
    for m in of("server"):
        rows = [row for row in m["rows"] if "buckets" in row]
        counts.update({float(k): v - nearest(rows, start)["buckets"].get(k, 0) for k, v in nearest(rows, end)["buckets"].items()})
    below = lambda q: next((1000 * k for k in sorted(counts) if counts[k] >= q * max(counts.values())), None)
    sums = {key: sum(p[-1][1] - p[0][1] for _, _, s in servers if (p := points(s, key, start - 1, end + 1))) / (end - start)
            for key in ("tarn_read_keys_total", "tarn_read_requests_total", "tarn_read_shed_total", "jvm_gc_pause_seconds_sum")}
    print(f"  in the server, ms: p50 under {below(.5)}, p99 under {below(.99)}, p99.99 under {below(.9999)}; a second:", sums)


def main():
    began = statistics.median(m["rows"][0]["t"] - 1 for m in of("server"))
    phase("Servers start", began, [(next(t for t, v in points(s, "tarn_ready", 0, 2e9) if v), m) for m, _, s in servers if any(s["tarn_ready"])])
    for number, log in ((1, "prepare"), (2, "conduct")):
        text = of("conductor")[0]["logs"].get(log, "")
        print(f"\n== Push {number}")
        if not (starts := stamps(text, "begin")):
            continue
        start, served = starts[0], (stamps(text, "served") or [zero + END])[0]
        print(re.sub(r"@(\d+)", lambda at: f"{int(at[1]) / 1000 - start:6.1f}", text))
        for title, words in (("Pushers begin", f"writing {number}"), ("Pushers have written", f"written {number}")):
            phase(title, start, [(t, m) for m in of("generator") for t in stamps(m["logs"]["pusher"], words)[:1]])
        loads = [(points(s, "tarn_server_base_bytes_total", start, served + 15), m) for m, _, s in servers]
        phase("Servers have loaded", start, [(next(t for t, v in p if v == p[-1][1]), m) for p, m in loads if p])
        seen = [(t, m) for m in of("generator") for t in stamps(m["logs"]["pusher"], f"state ACTIVATED version {number}")[:1]]
        phase("Clients know the version", (stamps(text, "state SEALED") or [start])[0], seen)
    grown = [(p, m) for m, _, s in servers if (p := points(s, "tarn_server_replicas_serving", zero + DEATHS, zero + LOSS)) and p[-1][1] > p[0][1]]
    phase("Rebuilds", zero + DEATHS, [(next(t for t, v in p if v == p[-1][1]), m) for p, m in grown], ["east", "central"])
    lags = [(p, m) for m, _, s in servers if len(p := points(s, "tarn_server_lag_ms", zero + LOSS, zero + END)) > 10]
    phase("Lag is under 3 s after the loss", zero + LOSS, [(max([zero + LOSS] + [t + 2 for t, v in p if v > 3000]), m) for p, m in lags], ["east", "central"])
    for title, start, end in (("Steady", 0, START["rollout"]), ("Rollout", START["rollout"], START["pause"]), ("Lost region", LOSS, END)):
        print(f"\n{title}, seconds {start} to {end}")
        show_use(zero + start, zero + end, ["east", "central"])
        in_server(zero + start, zero + end)
        for kind in ("server", "log", "generator", "controller"):
            threads(kind, zero + start, zero + end)


if __name__ == "__main__":
    main()
