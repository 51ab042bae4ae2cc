"""A Redis pipeline's writes are saved out of order, with no fault (promises 17, 1, 2). Every reply is OK.

One caller sends a pipeline that sets each of its rows to "old" and then to "new". Another caller of the same gateway keeps writing one key.
By default the first write of each pair is an MSET that also names that key, so nobody else writes the rows that are checked.
PLAIN=1 has only SETs: two callers each send "old" and then "new" for the same rows, so none may end as "old".
CONTROL=1 gives the other caller other keys. ROWS sets the pipeline's length. Run it from a checkout's root. It exits with 1 if it shows the bug."""
import collections, pathlib, socket, sys, threading, urllib.parse
sys.path.insert(0, str(pathlib.Path.cwd().parent / "shared/bugs/lib"))
from plain import *

ROWS, TRIALS, PLAIN = int(os.environ.get("ROWS", 3000)), int(os.environ.get("TRIALS", 10)), os.environ.get("PLAIN")


def command(*words):
    return (f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode()


def pair(key, age):
    return f"{NAME}:{key}", json.dumps(dict(age=age, pad="x" * 100))


def pipeline(commands, replies):
    with socket.create_connection(("127.0.0.1", urllib.parse.urlparse(tarn.urls["east"]).port + 1), 60) as connection:
        lines, data = connection.makefile("rb"), b"".join(commands)
        # As a pool's connection, it has just been used.
        connection.sendall(command("PING"))
        lines.readline()
        threading.Thread(target=connection.sendall, args=[data]).start()
        replies.update(lines.readline()[:60] for _ in commands)


def keep_writing(done):
    while not done.is_set():
        pipeline([command("SET", *pair("other" if CONTROL else "shared", "-"))], collections.Counter())


with Plain(servers=1) as tarn:
    tarn.create({"age": "string", "pad": "string"}, "--partitions", 1)
    tarn.write(dict(key="mark", value=dict(age="mark")))
    bugs = []
    for trial in range(TRIALS):
        keys, done, replies, others = [f"t{trial}-{i}" for i in range(ROWS)], threading.Event(), collections.Counter(), collections.Counter()
        sets = lambda keys: [command("SET", *pair(key, age)) for key in keys for age in ("old", "new")]
        if PLAIN:
            own = sets(keys)
            other = threading.Thread(target=pipeline, args=[sets([key + "x" * CONTROL for key in keys]), others])
        else:
            own = [each for key in keys for each in (command("MSET", *pair(key, "old"), *pair("shared", "-")), command("SET", *pair(key, "new")))]
            other = threading.Thread(target=keep_writing, args=[done])
        began = time.time()
        other.start()
        pipeline(own, replies)
        done.set(), other.join()
        took, replies = time.time() - began, replies + others
        session = tarn.write(dict(key="mark", value=dict(age="mark")))
        ages = collections.Counter(row and row["age"] for at in range(0, ROWS, 1000) for row in tarn.get(*keys[at:at + 1000], session=session, region="west")["values"])
        print(f"{took:.1f} s, replies {dict(replies)}, rows {dict(ages)}", flush=True)
        bugs += [ages["old"]] * (ages["old"] > 0 and set(replies) == {b"+OK\r\n"})
verdict([f"in {len(bugs)} of {TRIALS} trials up to {max(bugs)} of {ROWS} rows ended as the pipeline's earlier write, though every reply was OK"] if bugs else [])
