#!/usr/bin/env python3
"""Times a push and a rebuild of 1.5 GB on three servers whose lag is 3 s higher than it would be.

Set TARN to a build with late.patch, which dates every proof 3 s earlier while the file $LATE exists."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "feed"))
import rig
from rig import *

rig.HERE, late = pathlib.Path(__file__).resolve().parent, pathlib.Path(os.environ["LATE"])
os.environ["RIG_PATCH"] = f"{LIB}/lab/*"
late.unlink(missing_ok=True)
with Rig(servers=(3,), place=lambda name: (None, {"TARN_NODES_HERE": "5", "TARN_JAVA_OPTS": "-Xmx1g -Dtarn.rehearse=false"})) as cluster:
    cluster.up()
    classes = cluster.dir / "classes"
    subprocess.run([f"{JDK}/bin/javac", "-proc:none", "-cp", f"{LIB}/*:{LIB}/lab/*", "-d", classes, rig.HERE / "Push.java"], check=True)
    pusher = cluster.java("Push", heap="1g", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)
    pusher.stdout.readline()
    late.touch()
    time.sleep(6)
    server = "east-server-1"
    began = time.time()
    print(file=pusher.stdin)
    pusher.stdout.readline()
    print(f"push {1500 / (time.time() - began):.0f} MB/s; lag {cluster.metric(server, 'tarn_server_lag_ms'):.0f} ms", flush=True)
    cluster.procs[server].kill()
    cluster.procs[server].wait()
    shutil.rmtree(cluster.dir / "data" / server / "replicas")
    cluster.start([server])
    while not (first := cluster.metric(server, "tarn_server_base_bytes_total")):
        time.sleep(.02)
    began = time.time()
    while cluster.metric(server, "tarn_server_base_bytes_total") < 1.5e9:
        time.sleep(.05)
    print(f"rebuild {(1.5e9 - first) / 1e6 / (time.time() - began):.0f} MB/s; the peers' lag {cluster.metric('east-server-2', 'tarn_server_lag_ms'):.0f} ms")
