#!/usr/bin/env python3
"""idle.py SERVERS PARTITIONS [RATE...]: the CPU and wake-ups of three regions with TLS, idle and under lone writes, by role and thread.

It runs ./tarn, or TARN, with a pushed dataset that also has a stream. From 100 SERVERS on, `tarn local up` starts them.
SPAN is the seconds of each measurement,
WARM those of writes before the first, PORT the first port, LOGS a region's log nodes, and TLS=0 does without. With KEEP=FOLDER the cluster stays up, and a later run measures it again."""
import collections, os, pathlib, re, shutil, signal, socket, subprocess, sys, tempfile, time, uuid

servers, partitions, *rates = map(int, sys.argv[1:])
TARN = pathlib.Path(os.environ.get("TARN", "tarn")).resolve()
LIB = TARN.parent / ("build/lib" if (TARN.parent / "pom.xml").exists() else "lib")
home = pathlib.Path(os.environ.get("KEEP") or tempfile.mkdtemp())
port, span, warm = (int(os.environ.get(*default)) for default in (("PORT", 15000), ("SPAN", 10), ("WARM", 8)))
logs = int(os.environ.get("LOGS", (servers - 1) // 40 + 1))
file, began, writer, figures = home / "cluster.toml", time.time(), None, []


def tarn(*words):
    done = subprocess.run([TARN, "--cluster", file, *map(str, words)], text=True, capture_output=True)
    if done.returncode:
        raise SystemExit(f"{words}: {(done.stdout + done.stderr)[-600:]}")
    print(f"{time.time() - began:.0f} s: {words[0]}", flush=True)


def start_small(names):
    """With one process for each region's servers."""
    groups = collections.defaultdict(list)
    for name in names:
        groups[name.rsplit("-", 1)[0] if "server" in name else name].append(name)
    for folder in ("logs", "pids"):
        (home / folder).mkdir()
    for group in groups.values():
        role = group[0].split("-")[1]
        flags = "-XX:ActiveProcessorCount=1 -Xmx3g -Xmn400m" if role == "server" else "-Xmx2g" if role == "log" else "-Xmx500m"
        process = subprocess.Popen([TARN, role, *group, "--cluster", file], env={"TARN_CROWDED": "1", **os.environ, "TARN_JAVA_OPTS": flags},
                                   stdout=open(home / f"logs/{group[0]}.log", "a"), stderr=subprocess.STDOUT, start_new_session=True)
        (home / f"pids/{group[0]}.pid").write_text(f"{process.pid}\n")
    for n in range(len(names)):
        while socket.socket().connect_ex(("127.0.0.1", port + 4 * n + 3)):
            time.sleep(0.2)
    time.sleep(8)


def processes():
    return {int(f.read_text()): f.name.split("-")[1] for f in home.glob("pids/*.pid")}


def threads():
    found = {}
    for pid, role in {**processes(), writer.pid: "writer"}.items():
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            try:
                used, _, turns = (task / "schedstat").read_text().split()
                found[task] = role, re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip()), int(used) / 1e6, int(turns), time.time()
            except OSError:
                pass
    return found


def measure(name, step, rate=1, beyond=({}, {})):
    """Prints the ms and wake-ups of each of `rate` things a second, beyond the given costs of a second. Returns the step's own."""
    before, _, after = threads(), step(), threads()
    own = collections.Counter(), collections.Counter()
    for task, (role, kind, *now, at) in after.items():
        *then, at_first = before.get(task, (0, 0, 0, 0, at - span))[2:]
        for i in (0, 1):
            own[i][role if "Compiler" not in kind else "compilers", kind] += (now[i] - then[i]) / (at - at_first)
    cpu, wakes = ({key: (value - beyond[i].get(key, 0)) / rate for key, value in own[i].items()} for i in (0, 1))
    sums = {}
    for role in ("server", "log", "controller", "writer", "compilers"):
        keys = sorted((key for key in cpu if key[0] == role), key=cpu.get, reverse=True)
        sums[role] = sum(map(cpu.get, keys))
        print(f"  {name}, {role} {sums[role]:.2f} ms ({sum(map(wakes.get, keys)):.1f}):", ", ".join(f"{k[1]} {cpu[k]:.2f} ({wakes[k]:.1f})" for k in keys[:11]), flush=True)
    nodes = sums["server"] + sums["log"] + sums["controller"]
    figures.append(f"{name} {nodes:.1f} ms (" + ", ".join(f"{role} {ms:.2f}" for role, ms in sums.items()) + ")")
    return own


def write(rate, seconds):
    print(rate, seconds, file=writer.stdin, flush=True)
    return writer.stdout.readline().strip() or sys.exit("The writer failed")


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    if not file.exists():
        home.mkdir(exist_ok=True)
        nodes = [(region, role, i) for region in ("east", "central", "west") for role, n in (("log", logs), ("controller", 2), ("server", servers)) for i in range(n)]
        file.write_text(f'format = 1\nid = "{uuid.uuid4()}"\n' + "".join(
            f'[[nodes]]\nname = "{region}-{role}-{i + 1}"\nrole = "{role}"\nregion = "{region}"\nzone = "{region}-{i % 3}"\nhost = "127.0.0.1"\n'
            f'listen = "127.0.0.1"\nport = {port + 4 * n}\n' for n, (region, role, i) in enumerate(nodes)))
        if os.environ.get("TLS") != "0":
            tarn("security", "init")
        if servers < 100:
            start_small([f"{region}-{role}-{i + 1}" for region, role, i in nodes])
        else:
            tarn("local", "up")
        (home / "rows.csv").write_text("k,v\n" + "".join(f"k{i},v{i}\n" for i in range(20 * partitions)))
        tarn("dataset", "create", "d", "--key", "k", "--partitions", partitions)
        tarn("push", "d", home / "rows.csv", "--as-of", time.strftime("%FT%TZ", time.gmtime(began)))
    writer = subprocess.Popen(
        [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx500m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
         "-cp", f"{LIB}/*", pathlib.Path(__file__).with_name("TimedWrites.java"), file],
        env={**os.environ, "TARN_LOG": "ERROR"}, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    write(max(rates, default=30), warm)
    time.sleep(int(os.environ.get("SETTLE", 12)))
    idle = measure("an idle second", lambda: time.sleep(span))
    for rate in rates:
        saves = []
        measure(f"a write at {rate}/s", lambda: saves.append(write(rate, span)), rate, idle)
        figures[-1] += " " + saves[0]
    print(figures[0] + "\n" + "; ".join(figures[1:] + [writer.communicate()[0].strip()]))
finally:
    if writer:
        writer.kill()
    if "KEEP" not in os.environ:
        for pid in processes():
            subprocess.run(["kill", "-9", str(pid)], capture_output=True)
        time.sleep(1)
        shutil.rmtree(home, ignore_errors=True)
