"""A secure cluster on loopback addresses. Run a script from a built checkout's root. BUILD names another build, and BAR_PORT moves the ports."""
import os, pathlib, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, time, uuid, threading, contextlib
NEW = os.environ.get("BUILD", "build"); OLD = os.environ.get("TARN_PREVIOUS_RELEASE", "")
JAVA = os.environ["JAVA_HOME"] + "/bin/java"; HERE = pathlib.Path(__file__).resolve().parent
PORT = int(os.environ.get("BAR_PORT", 13000)); T0 = time.time()
NOSSL = " -Dio.netty.handler.ssl.noOpenSsl=true"
def say(*a): print(f"{time.time()-T0:5.0f}", *a, flush=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
class Rig:
    def __init__(s, names, first=NEW):
        s.names, s.up, s.others, s.build = names, {}, [], first
        s.dir = pathlib.Path(tempfile.mkdtemp(prefix="tls-")); s.file = s.dir / "cluster.toml"; s.sec = s.dir / "security"
        s.at = {n: (f"127.0.0.{11+i}", PORT + 4*i) for i, n in enumerate(names)}
        s.file.write_text(f'format = 1\nid = "{uuid.uuid4()}"\n' + "".join(f'[[nodes]]\nname = "{n}"\nrole = "{n.split("-")[1]}"\nregion = "{n.split("-")[0]}"\nhost = "{h}"\nlisten = "{h}"\nport = {p}\ndir = "{s.dir/n}"\n' for n, (h, p) in s.at.items()))
        s.env = {**os.environ, "TARN_CLUSTER": str(s.file), "TARN_CROWDED": "1"}
    def __enter__(s): s.tarn("security", "init"); return s
    def __exit__(s, *_):
        for p in [*s.up.values(), *s.others]: p.kill(); p.wait()
        keep = s.dir.parent / f"logs-{PORT}"; shutil.rmtree(keep, ignore_errors=True); keep.mkdir()
        for f in s.dir.glob("*.out"): shutil.copy(f, keep)
        shutil.rmtree(s.dir)
    def tarn(s, *w, check=True, **k):
        d = subprocess.run([s.build + "/tarn", *map(str, w)], env=s.env, capture_output=True, text=True, **k)
        assert not check or d.returncode == 0, d.stderr
        return d
    def start(s, n, build=NEW, opts=""):
        s.up[n] = subprocess.Popen([build + "/tarn", n.split("-")[1], n], env={**s.env, "TARN_JAVA_OPTS": os.environ.get("HEAP", "-Xmx400m") + " -Dtarn.rehearse=false" + opts}, stdout=open(s.dir / f"{n}.out", "a"), stderr=subprocess.STDOUT)
    def kill(s, n): p = s.up.pop(n); p.kill(); p.wait()
    def create(s, *w):
        for _ in range(20):
            if (d := s.tarn("dataset", "create", *w, check=False)).returncode == 0: return
            time.sleep(1)
        raise Exception(d.stderr)
    def driver(s, user="admin", build=NEW, opts="", program="Driver.java"):
        p = subprocess.Popen([JAVA, "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Dtarn.client.rehearse=false", *opts.split(), f"@{build}/lib/jvm/common.options", "-cp", f"{build}/lib/*", HERE / program, s.file, user], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(s.dir / f"driver-{user}.out", "a"), text=True)
        s.others.append(p); assert p.stdout.readline() == "ready\n", (s.dir / f"driver-{user}.out").read_text()
        return p
    def use(s, n):
        pid = s.up[n].pid
        return int(open(f"/proc/{pid}/statm").read().split()[1]) // 256, len(os.listdir(f"/proc/{pid}/fd"))
def tell(p, line): print(line, file=p.stdin, flush=True)
def hear(p): return p.stdout.readline().strip()
def ask(p, line): tell(p, line); return hear(p)
def context(pem):
    c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); c.check_hostname = False; c.verify_mode = ssl.CERT_NONE
    if pem: c.load_cert_chain(pem)
    return c
def kafka(key, version, body=b""):
    m = struct.pack(">hhih", key, version, 1, 1) + b"t" + body
    return struct.pack(">i", len(m)) + m
