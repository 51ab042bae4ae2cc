"""CPU-seconds for a gigabyte that is pushed or streamed with TLS. Run it from a built checkout: python3 bytes.py [FIRST_PORT].

Three log nodes, three servers and three controllers run with the shipped flags. A log node's figure is the mean of the three, which each take every byte.
BUILD names another build, STEPS other loads, and PROFILER a libasyncProfiler.so, which leaves stacks in TMPDIR.
"""

import collections
import glob
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import uuid

BUILD = os.environ.get("BUILD", "build")
JDK = os.environ["JAVA_HOME"] + "/bin/"
PORT = int(sys.argv[1]) if len(sys.argv) > 1 else 13000
STEPS = os.environ.get("STEPS", "cold-push 20000 15000 0,second-push 70000 15000 0,push 70000 15000 0,cold-stream 1111 8000 20,stream 1111 8000 15")
REGIONS = ["east", "central", "west"]
LOGS, SERVERS = [f"{r}-log-1" for r in REGIONS], [f"{r}-server-1" for r in REGIONS]
CONTROLLERS = [f"{r}-controller-1" for r in REGIONS]


def threads(pids: list[int]) -> dict[str, tuple[str, float]]:
    found = {}
    for task in (t for pid in pids for t in glob.glob(f"/proc/{pid}/task/*")):
        try:
            name = re.sub(r"[-#\d]+$", "", pathlib.Path(task, "comm").read_text().strip())
            found[task] = name, int(pathlib.Path(task, "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            pass
    return found


def run(folder: pathlib.Path, up: dict[str, subprocess.Popen[str]]) -> None:
    env = {**os.environ, "TARN_CLUSTER": str(folder / "cluster.toml")}
    nodes = "".join(
        f'[[nodes]]\nname = "{n}"\nrole = "{n.split("-")[1]}"\nregion = "{n.split("-")[0]}"\nzone = "a"\n'
        f'host = "127.0.0.1"\nlisten = "127.0.0.1"\nport = {PORT + 4 * i}\ndir = "{folder / n}"\n'
        for i, n in enumerate(LOGS + SERVERS + CONTROLLERS)
    )
    (folder / "cluster.toml").write_text(f'format = 1\nid = "{uuid.uuid4()}"\n{nodes}')

    def tarn(*words: str) -> bool:
        return subprocess.run([BUILD + "/tarn", *words], env=env, capture_output=True, check=False).returncode == 0

    assert tarn("security", "init")
    for n in LOGS + SERVERS + CONTROLLERS:
        flags = {"TARN_JAVA_OPTS": "-Xmx1500m -Xms1500m -XX:ActiveProcessorCount=4 -XX:+AlwaysPreTouch", "TARN_NODES_HERE": "7"}
        with open(folder / f"{n}.out", "w") as out:
            words = [BUILD + "/tarn", n.split("-")[1], n]
            own = {"TARN_CROWDED": "1"} if n in CONTROLLERS else flags
            up[n] = subprocess.Popen(words, env={**env, **own}, stdout=out, stderr=out, text=True)
    path = f"{glob.glob(BUILD + '/lib/tarn-broker-*.jar')[0]}:{BUILD}/lib/*:{BUILD}/lib/lab/*:{folder}"
    source = pathlib.Path(__file__).with_name("ByteLoad.java")
    subprocess.run([JDK + "javac", "-proc:none", "-cp", path, "-d", folder, source], check=True)
    assert any(tarn("dataset", "create", "s", "--bytes", "--partitions", os.environ.get("PARTITIONS", "240")) for _ in range(10))
    assert tarn("dataset", "create", "p", "--bytes", "--partitions", "24")
    with open(folder / "load.out", "w") as out:
        java = [JDK + "java", f"@{BUILD}/lib/jvm/common.options", "-XX:+UseParallelGC", "-Xmx2g", "-cp", path]
        load = up["load"] = subprocess.Popen(
            [*java, "dev.tarn.bench.ByteLoad"], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=out, text=True
        )
    assert load.stdin and load.stdout

    def profile(command: str, label: str) -> None:
        for n in [LOGS[0], SERVERS[0]] if os.environ.get("PROFILER") and "-" not in label else []:
            words = f'"{command},event=cpu,interval=1ms,collapsed,file={folder.parent}/{label}-{n}.stacks"'
            subprocess.run([JDK + "jcmd", str(up[n].pid), "JVMTI.agent_load", os.environ["PROFILER"], words], capture_output=True, check=True)

    figures = []
    for step in STEPS.split(","):
        label = step.split()[0]
        groups = {"log": [up[n].pid for n in LOGS], "server": [up[n].pid for n in SERVERS], "writer": [load.pid]}
        profile("start", label)
        before = {name: threads(pids) for name, pids in groups.items()}
        print(step.split("-")[-1], file=load.stdin, flush=True)
        written, outcome = load.stdout.readline().strip().split(" ", 1)
        print(step, outcome, flush=True)
        assert outcome.endswith(" 0 wrong")
        for name, pids in groups.items():
            cpu: dict[str, float] = collections.defaultdict(float)
            for task, (kind, seconds) in threads(pids).items():
                cpu[kind] += (seconds - before[name].get(task, ("", 0))[1]) / len(pids) / int(written) * 1e9
            total, compilers = sum(cpu.values()), sum(v for k, v in cpu.items() if "Compiler" in k)
            busiest = sorted(cpu, key=cpu.__getitem__, reverse=True)[:7]
            print(f"  {name}: {total:.2f}, without compilers {total - compilers:.2f}:", *(f"{k} {cpu[k]:.2f}" for k in busiest), flush=True)
            if name != "writer":
                figures.append(f"{label} {name} {total:.2f} ({total - compilers:.2f})")
        profile("stop", label)
    print("CPU-s/GB (without compilers):", ", ".join(figures))


def main() -> None:
    for end in signal.SIGTERM, signal.SIGALRM:
        signal.signal(end, lambda *_: sys.exit(2))
    signal.alarm(280)
    folder = pathlib.Path(tempfile.mkdtemp(prefix="bytes-"))
    up: dict[str, subprocess.Popen[str]] = {}
    try:
        run(folder, up)
    finally:
        for process in up.values():
            process.kill()
            process.wait()
        if os.environ.get("KEEP_LOGS"):
            for log in folder.glob("*.out"):
                shutil.copy(log, folder.parent)
        shutil.rmtree(folder)


main()
