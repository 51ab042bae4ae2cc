"""change-timings.py PORT: times a snapshot, an idle call and a write's way to a waiting call, through each interface, on one server."""
import http.client, json, os, random, statistics, subprocess, sys, tempfile, threading, time
sys.path.insert(0, "clients/python/src")
import tarn

with tempfile.TemporaryDirectory() as folder:
    def run(*words):
        return subprocess.run(["./tarn", *map(str, words)], check=True, capture_output=True, text=True, env={**os.environ, "TARN_CLUSTER": folder + "/c/cluster.toml"}).stdout
    run("local", "up", "--dir", folder + "/c", "--regions", 1, "--servers", 1, "--port", sys.argv[1])
    try:
        url = next(node["http"] for node in json.loads(run("local", "status", "--dir", folder + "/c", "--json"))["nodes"] if "http" in node)
        client, connection = tarn.Client(url), http.client.HTTPConnection(url[7:])
        def over_http(name):
            answer = dict(next=None, more=True)
            while answer["more"]:
                connection.request("POST", f"/v1/datasets/{name}/changes", json.dumps({"from": answer["next"]}))
                body = connection.getresponse().read()
                answer = json.loads(b"{" + body[body.rindex(b'"next"'):])
        def in_python(name):
            changes = client.records(name).changes()
            while changes.more:
                changes = client.records(name).changes(changes.next)
            return changes.next
        def timed(work, times=3):
            return [round((begun := time.monotonic(), work(), time.monotonic() - begun)[2], 4) for _ in range(times)]
        for name, count, size in ("small", 100, 100), ("many", 1_000_000, 100), ("large", 15_000, 15_000):
            with open(folder + "/rows.jsonl", "w") as file:
                file.writelines(json.dumps(dict(k=key, n=key, text=random.randbytes(size // 2).hex())) + "\n" for key in range(count))
            run("dataset", "create", name, "--key", "k", "--partitions", 4)
            run("push", name, file.name)
            java = subprocess.run(["java", "-cp", "build/lib/*", "journal/trials/FollowChanges.java", folder + "/c/cluster.toml", "1", name], capture_output=True, text=True).stdout
            print(name, "Java", java, "HTTP", timed(lambda: over_http(name)), "Python", timed(lambda: in_python(name)), "command", timed(lambda: run("changes", name, "--all"), 1), flush=True)
        rows, token, delays = client.records("small"), in_python("small"), []
        print("idle call", statistics.median(timed(lambda: rows.changes(token), 200)), "token", len(token))
        for pause in [.02] * 10 + [2] * 10:
            saved = []
            writer = threading.Timer(pause * (1 + random.random()), lambda: (rows.put(1, dict(n=1, text="")), saved.append(time.monotonic())))
            writer.start()
            token, got = rows.changes(token, wait=20).next, time.monotonic()
            writer.join()
            delays.append(round(got - saved[0], 3))
        print("saved to told, busy", sorted(delays[:10]), "after idling", sorted(delays[10:]))
    finally:
        run("local", "down", "--dir", folder + "/c")
