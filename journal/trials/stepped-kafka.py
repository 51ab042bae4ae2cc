#!/usr/bin/env python3
"""Runs one region on a stock Kafka, puts that broker's clock forward an hour, and repeats additions with their ids (W90).

stepped-kafka.py BUILD EMPTY_DIR PORT [STEP_SECONDS]. It needs libfaketime, and exits with 1 if an addition counts twice."""
import glob, json, os, pathlib, subprocess, sys, time, urllib.request, uuid

build, root, port = pathlib.Path(sys.argv[1]).resolve(), pathlib.Path(sys.argv[2]).resolve(), int(sys.argv[3])
step = int(sys.argv[4]) if len(sys.argv) > 4 else 3600
root.mkdir()
clock, cluster, running = root / "clock", root / "cluster.toml", []
clock.write_text("+0\n")
(root / "kafka.properties").write_text(f"""process.roles=broker,controller
node.id=1
broker.rack=east
controller.quorum.voters=1@127.0.0.1:{port + 1}
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}
controller.listener.names=CONTROLLER
log.dirs={root}/kafka
auto.create.topics.enable=false
replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector
""")
(root / "Format.java").write_text("""void main(String[] a) throws Exception {
    new org.apache.kafka.metadata.storage.Formatter().setNodeId(1).setClusterId("MkU3OEVBNTcwNTJENDM2Qg").addDirectory(a[0])
        .setMetadataLogDirectory(a[0]).setControllerListenerName("CONTROLLER").run(); }""")
cluster.write_text(f'format = 1\nid = "{uuid.uuid4()}"\n[kafka]\nbootstrap = "127.0.0.1:{port}"\nmay_lose_saved_writes = true\n' + "".join(
    f'[[nodes]]\nname="{role}"\nrole="{role}"\nregion="east"\nzone="a"\nhost="127.0.0.1"\nlisten="127.0.0.1"\nport={port + 4 * i}\ndir="{role}"\n'
    for i, role in enumerate(("controller", "server", "gateway"), 1)))
java = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp",
        ":".join(jar for jar in glob.glob(f"{build}/lib/*.jar") if "/tarn-broker" not in jar)]


def start(name, command, **env):
    running.append(subprocess.Popen(command, env=os.environ | env, stdout=open(root / f"{name}.log", "w"), stderr=subprocess.STDOUT))


def http(path, body, method="POST"):
    for _ in range(90):
        try:
            request = urllib.request.Request(f"http://127.0.0.1:{port + 12}/v1/datasets/sums{path}", json.dumps(body).encode(), method=method)
            return json.load(urllib.request.urlopen(request))
        except OSError as error:
            last = error.read() if hasattr(error, "read") else error
            time.sleep(1)
    raise SystemExit(f"{path}: {last}")


def add_all(mark):
    writes = [{"key": key, "add": {"n": 1}, "id": f"event-{key}"} for key in range(30)] + [{"key": 99, "add": {"n": 1}, "id": mark}]
    session = http("/write", {"writes": writes})["session"]
    return [row["n"] for row in http("/get", {"keys": list(range(30)), "session": session})["values"]]


try:
    subprocess.run(java + [root / "Format.java", root / "kafka"], check=True, capture_output=True)
    start("kafka", java + ["kafka.Kafka", root / "kafka.properties"], LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
          FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    time.sleep(8)
    for role in ("controller", "server", "gateway"):
        start(role, [build / "tarn", role, role, "--cluster", cluster], TARN_CROWDED="1", TARN_NODES_HERE="8")
    fields = [{"name": "k", "type": "long"}, {"name": "n", "type": "long", "default": 0}]
    http("", {"key": ["k"], "partitions": 2, "schema": {"type": "record", "name": "Sum", "fields": fields}}, "PUT")
    print("before", add_all("first"))
    time.sleep(3)
    clock.write_text(f"+{step}\n")
    time.sleep(5)
    after = add_all("second")
    print("after ", after)
    sys.exit(0 if set(after) == {1} else 1)
finally:
    for process in running:
        process.kill()
