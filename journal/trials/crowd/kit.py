"""A region whose three servers have the launcher's own flags and share the first core. The log and the controller have the second.

Run a script from a built checkout's root, on four cores. TARN names another build's launcher, and BAR_PORT moves the ports.
One process can't ask as fast as a crowd of machines, so signals let the servers run for only one part in SLOWER of the time."""
import contextlib, os, pathlib, resource, shutil, signal, subprocess, sys, tempfile, threading, time

HERE = pathlib.Path(__file__).resolve().parent
TARN = pathlib.Path(os.environ.get("TARN", "tarn")).resolve()
LIB = next(p for p in (TARN.parent / "lib", TARN.parent / "build/lib") if p.exists())
JAVA = pathlib.Path(os.environ.get("JAVA_HOME", "/usr/lib/jvm/temurin-25-jdk-amd64")) / "bin/java"
PORT, DURATION, CORES = int(os.environ.get("BAR_PORT", 19500)), os.environ.get("DURATION", "40"), sorted(os.sched_getaffinity(0))
NODES = ["log-1", "controller-1", "server-1", "server-2", "server-3"]
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.sched_setaffinity(0, CORES[1:2])
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
SLOWER, started = float(os.environ.get("SLOWER", 5)), []
folder = tempfile.mkdtemp(prefix="crowd-")
file = pathlib.Path(folder) / "cluster.toml"


def tarn(*words, **how):
    return subprocess.run([TARN, *words, "--cluster", file], text=True, capture_output=True, **how)


def readers(program, cores, *words):
    started.append(subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), JAVA, "-Xmx6g", "-XX:+UseParallelGC", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", f"{LIB}/*", HERE / program, file, *words],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{folder}/readers.log", "a"), text=True))
    assert started[-1].stdout.readline() == "ready\n", open(f"{folder}/readers.log").read()
    return started[-1]


def read(seconds, *processes):
    for process in processes:
        print(seconds, file=process.stdin, flush=True)
    return [process.stdout.readline().strip() for process in processes]


def slow_down():
    if SLOWER > 1:
        threading.Thread(target=stop_and_go, daemon=True).start()


def stop_and_go():
    if os.geteuid() == 0:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -15)
    while True:
        for sign, seconds in ((signal.SIGSTOP, .004 * (SLOWER - 1)), (signal.SIGCONT, .004)):
            for server in started[2:5]:
                server.send_signal(sign)
            time.sleep(seconds)


def servers_cpu():
    return sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().rsplit(")")[-1].split()[11:13])) for p in started[2:5]) / 100


@contextlib.contextmanager
def region(secure):
    try:
        head = 'format = 1\nid = "crowd"\n'
        nodes = "".join(f'\n[[nodes]]\nname = "{name}"\nrole = "{name[:-2]}"\nregion = "east"\nhost = "127.0.0.1"\nport = {PORT + 10 * i}\ndir = "{folder}/{name}"\n' for i, name in enumerate(NODES))
        file.write_text(head + nodes)
        if secure:
            tarn("security", "init", check=True)
        for name in NODES:
            server = name.startswith("server")
            started.append(subprocess.Popen([*(["taskset", "-c", str(CORES[0])] if server else []), TARN, name[:-2], name, "--cluster", file], stdout=open(f"{folder}/{name}.log", "w"), stderr=subprocess.STDOUT,
                                            env={**os.environ, "TARN_CROWDED": "" if server else "1", "TARN_JAVA_OPTS": "-Xmx600m -Dtarn.rehearse=false"}))
        for _ in range(20):
            if (made := tarn("dataset", "create", "items", "--key", "id", "--partitions", "3")).returncode == 0:
                break
            time.sleep(1)
        pushed = tarn("push", "items", "-", input="".join(f'{{"id":"p{i}","n":{i}}}\n' for i in range(1000)))
        assert pushed.returncode == 0, made.stderr + pushed.stderr
        yield
    finally:
        for process in started:
            process.kill()
            process.wait()
        shutil.rmtree(folder)
