"""Checks every kind of read through pushes, a rollback and paused servers. A changed schema makes mixed rows. Set TARN_SERVER_MEMORY_BYTES for cold reads."""
import datetime, json, random, sys, urllib.request
sys.dont_write_bytecode = True
from kit import *

FIELDS = [{"name": name, "type": kind} for name, kind in dict(m="long", c="long", seq="long", vec={"type": "array", "items": "float"}, pad="string").items()]
EXTRA = {"name": "extra", "type": ["null", "string"], "default": None}
AS_OF = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(minutes=5)).strftime("%FT%TZ")


def must(*words, **how):
    done = tarn(*words, **how)
    print(*words[:3], done.returncode, done.stderr[-300:] if done.returncode else "", flush=True)


def schema(*fields):
    path = pathlib.Path(folder) / "row.avsc"
    path.write_text(json.dumps({"type": "record", "name": "Row", "fields": fields}))
    return path


def push(d, number, **more):
    def row(c, seq):
        name = 2048 * d + c
        return dict(m=0 if c < 1600 else 1 + (c - 1600) // 50, c=c, seq=seq, vec=[name] + [1] * 16 + [seq, 1], pad=f"the row {name} has the write {seq};" * (200 if d else 10), **more)
    must("push", f"d{d}", "-", "--as-of", AS_OF, input="".join(json.dumps(row(c, 0 if c % 3 else number)) + "\n" for c in range(1950)))


def pause():
    while pausing:
        server = random.choice(started[2:5])
        server.send_signal(signal.SIGSTOP)
        time.sleep(random.choice([.05, .3, 2, 7]))
        server.send_signal(signal.SIGCONT)
        time.sleep(2)


with region(secure=False):
    for d in (0, 1):
        must("dataset", "create", f"d{d}", "--key", "m,c", "--place-by", "m", "--partitions", "4", "--schema", schema(EXTRA, *FIELDS))
        push(d, 1, extra="x")
        must("dataset", "schema", f"d{d}", schema(*FIELDS))
    process = readers("Medley.java", CORES[2:])
    pausing = True
    (pauses := threading.Thread(target=pause)).start()
    time.sleep(20)
    for d in (0, 1):
        push(d, 2)
    must("rollback", "d1")
    time.sleep(20)
    pausing = False
    pauses.join()
    print(*read(0, process))
    subprocess.run(f"grep -h -E 'ERROR|Exception' {folder}/server-*.log | cut -c1-200 | head", shell=True)
    for port in (PORT + 23, PORT + 33, PORT + 43):
        with contextlib.suppress(Exception):
            print(*(line for line in urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2).read().decode().splitlines() if line.startswith(("tarn_read_cold", "tarn_read_shed"))))
