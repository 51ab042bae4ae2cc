"""S1962's script, but the process is killed a little later: after its write was refused as late once, and sent again (promise 166).

The process reaches its gateway over a link that has become slow: a relay delays all bytes and the close alike, by DELAY seconds and in order. The process is killed while it waits.
Only once it is dead does its successor write, through another gateway. CONTROL=1 doesn't kill it, but has the successor wait for its outcome.
Run it from a checkout's root. It exits with 1 if it shows the bug."""
import pathlib, queue, socket, sys, threading
SOURCE = str(pathlib.Path.cwd() / "clients/python/src")
sys.path[:0] = [str(pathlib.Path.cwd().parent / "shared/bugs/lib"), SOURCE]
from plain import *
import tarn

DELAY, delay = float(os.environ.get("DELAY", 2)), 0
WRITER = '''
import sys, tarn
data = tarn.Client(sys.argv[1]).records(sys.argv[2])
data.put("k", {"n": 0})
print(flush=True)
input()
data.put("k", {"n": 1})
'''


def carry(source, target, slow):
    line = queue.Queue()

    def give():
        with contextlib.suppress(OSError):
            while True:
                due, chunk = line.get()
                time.sleep(max(0, due - time.time()))
                if not chunk:
                    return target.shutdown(socket.SHUT_WR)
                target.sendall(chunk)

    threading.Thread(target=give, daemon=True).start()
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            line.put((time.time() + delay * slow, chunk))
    line.put((time.time() + delay * slow, b""))


def relay(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=carry, args=ends, daemon=True).start()


with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    listener = socket.create_server(("127.0.0.1", c.port + 95))
    threading.Thread(target=relay, args=(listener, int(c.urls["east"].rpartition(":")[2])), daemon=True).start()
    successor = tarn.Client(c.urls["central"]).records(NAME).session()
    successor.put("other", {"n": 0})
    first = subprocess.Popen([sys.executable, "-c", WRITER, f"http://127.0.0.1:{c.port + 95}", NAME], env={**os.environ, "PYTHONPATH": SOURCE},
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    first.stdout.readline()
    delay = DELAY
    first.stdin.write(b"\n"), first.stdin.flush()
    time.sleep(float(os.environ.get("KILL_AFTER", DELAY + .6)))
    if not CONTROL:
        first.kill()
    first.wait()
    successor.put("k", {"n": 2})
    setup(successor.get("k").value == {"n": 2}, "the successor doesn't read its write")
    time.sleep(DELAY + 3)
    found = successor.get("k").value
    verdict([f"the successor saved and read 2 after the first process was dead, and the key now reads {found}"] if found != {"n": 2} else [])
