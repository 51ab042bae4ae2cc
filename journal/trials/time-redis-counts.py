"""Times Redis writes through one gateway, and checks every count. Arguments: the Redis port, and a dataset with a key `id` and a nullable long `a`."""
import concurrent.futures, itertools, socket, statistics, sys, time

port, name = int(sys.argv[1]), sys.argv[2]
fresh = itertools.count(time.time_ns())


def connect():
    link = socket.create_connection(("127.0.0.1", port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link, link.makefile("rb")


def send(link, commands):
    link[0].sendall("".join(command + "\n" for command in commands).encode())
    return [link[1].readline().decode().strip() for _ in commands]


def rounds(depth, seconds, verbs):
    """The median ms of a pipeline of each verb, over new keys."""
    link, took, end = connect(), {verb: [] for verb, _ in verbs}, time.time() + seconds
    while time.time() < end:
        keys = [f"{name}:{next(fresh)}" for _ in range(depth)]
        for verb, reply in verbs:
            start = time.perf_counter()
            replies = send(link, [verb.replace("K", key) for key in keys])
            took[verb].append(time.perf_counter() - start)
            assert set(replies) == {reply}, (verb, set(replies))
    return {verb.split()[0]: round(statistics.median(times) * 1000, 1) for verb, times in took.items()}


def crowd(connections, seconds):
    """Commands a second, when all connections make and delete the same ten rows."""
    keys, end = [f"{name}:{next(fresh)}" for _ in range(10)], time.time() + seconds

    def caller(_):
        link, sent, rows = connect(), 0, 0
        while time.time() < end:
            replies = send(link, [verb for key in keys * 5 for verb in (f"HSET {key} a 1", f"DEL {key}")])
            assert set(replies) <= {":0", ":1"}, set(replies)
            sent, rows = sent + len(replies), rows + replies[::2].count(":1") - replies[1::2].count(":1")
        return sent, rows

    start = time.time()
    with concurrent.futures.ThreadPoolExecutor(connections) as threads:
        sent, rows = map(sum, zip(*threads.map(caller, range(connections))))
    assert rows == 0, rows
    return round(sent / (time.time() - start))


VERBS = [("HSET K a 1", ":1"), ("HMSET K a 2", "+OK"), ("DEL K", ":1")]
rounds(1, 8, VERBS), rounds(1000, 8, VERBS), crowd(50, 4)
for _ in range(3):
    print("ms for 1:", rounds(1, 3, VERBS), "for 1,000:", rounds(1000, 4, VERBS), "crowd of 50, per second:", crowd(50, 4), flush=True)
