#!/usr/bin/env python3
"""Rolls a region of 12 servers from $TARN_PREVIOUS_RELEASE to this checkout, and then scatters it. A gateway of the old release reads and
writes throughout. Every value is checked, and any failed call or wrong answer makes it exit with 1."""
import json, random, threading
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "feed"))
import rig as shared
from rig import *

NEW, OLD, ROWS = shared.TARN, pathlib.Path(os.environ["TARN_PREVIOUS_RELEASE"]) / "tarn", 20_000
problems, counts, running = [], {}, True


def use(release):
    shared.TARN = release


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def traffic(name):
    """One session adds 1 to a key at a time, and reads it among 99 others. The pushed rows have n = id."""
    added, session = {}, {}

    def call(verb, **body):
        answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{gateway}/v1/datasets/{name}/{verb}", json.dumps(body | session).encode(), timeout=60))
        session["session"] = answer["session"]
        counts[name, verb] = counts.get((name, verb), 0) + 1
        return answer

    while running:
        keys = random.sample(range(ROWS), 100)
        try:
            if writing.is_set():
                call("write", writes=[dict(key=keys[0], add=dict(n=1))])
                added[keys[0]] = added.get(keys[0], 0) + 1
            values = call("get", keys=keys)["values"]
            if values != [dict(n=key + added.get(key, 0)) for key in keys]:
                problems.append(f"{name}: a wrong answer")
        except OSError as error:
            problems.append(f"{name}: {error}")
        time.sleep(0.05)


def load(name):
    rig.tarn("dataset", "create", name, "--key", "id", "--partitions", 48)
    rig.tarn("push", name, rows)
    threads.append(threading.Thread(target=traffic, args=(name,), daemon=True))
    threads[-1].start()


def restart(names, release):
    use(release)
    for name in names:
        rig.procs[name].terminate()
        rig.procs[name].wait()
        rig.up([name])
    say("restarted", *names, len(problems), "problems")


def neighbours(name):
    use(NEW)
    return json.loads(rig.tarn("--json", "dataset", "scatter", name, "--show"))["east"]


def expect(what, holds):
    say("ok:" if holds else "FAILED:", what)
    holds or problems.append(what)


with Rig(servers=(12,), controllers=2) as rig:
    gateway, threads, writing = max(rig.ports.values()) + 4, [], threading.Event()
    with rig.file.open("a") as file:
        file.write(f'\n[[nodes]]\nname = "gate"\nrole = "gateway"\nregion = "east"\nhost = "127.0.0.1"\nport = {gateway}\n')
    rows = rig.dir / "rows.jsonl"
    rows.write_text("".join(f'{{"id":{i},"n":{i}}}\n' for i in range(ROWS)))
    use(OLD)
    rig.up()
    rig.procs["gate"] = subprocess.Popen([OLD, "gateway", "gate", "--cluster", rig.file], env=os.environ | LEAN,
                                         stdout=open(rig.dir / "gate.log", "a"), stderr=subprocess.STDOUT)
    rig.ports["gate"] = gateway
    rig.ready(["gate"])
    load("before")
    # A lone log node saves nothing while it restarts, so writes begin after that.
    restart(rig.names("log"), NEW)
    writing.set()
    old, new = rig.names("controller")
    restart([new], NEW)
    rig.procs[old].terminate()
    rig.procs[old].wait()
    use(OLD)
    load("during")
    expect("the new controller scatters a new dataset over old servers", neighbours("during")["neighbours"] > 2)
    placed = neighbours("during"), neighbours("before")
    use(OLD)
    rig.up([old])
    restart([new], NEW)
    time.sleep(10)
    expect("the old controller takes over, and moves nothing", placed == (neighbours("during"), neighbours("before")))
    restart([old], NEW)
    restart(rig.names("server")[:6], NEW)
    expect("scattering is refused in format 5", "format" in rig.tarn("dataset", "scatter", "before", check=False))
    restart(rig.names("server")[6:], NEW)
    while max(rig.metric(name, "tarn_controller_format") for name in (old, new)) < 6:
        time.sleep(1)
    expect("the upgrade leaves slices alone", neighbours("before")["neighbours"] == 2)
    rig.tarn("dataset", "scatter", "before")
    began = time.time()
    while neighbours("before")["scattering"] and time.time() - began < 300:
        time.sleep(2)
    expect(f"it is scattered after {time.time() - began:.0f} s: {neighbours('before')}", neighbours("before") == dict(neighbours=8, scattering=False))
    rig.procs["east-server-1"].kill()
    time.sleep(8)
    rig.up(["east-server-1"])
    running = False
    for thread in threads:
        thread.join()
    for name in ("before", "during"):
        say(rig.tarn("verify", name).strip())
    say(counts, problems[:10])
    sys.exit(1 if problems else 0)
