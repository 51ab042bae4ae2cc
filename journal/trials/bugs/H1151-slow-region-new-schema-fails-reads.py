"""Reads in a region with slow links time out once another region has added a field, though all its servers are up (promises 5, 174).

From a checkout's root. Exits with 1 if shown, 0 if not, 2 if the set-up failed. BAR_PORT and BAR_NET move it.
CONTROL=1 adds no field. A second dataset, which never gets one, is read alongside. DELAY is the one-way delay in ms (900). RELEASE is another build's folder."""
import collections, os, pathlib, types
os.environ["TINY"] = "1"
__file__ = str(pathlib.Path.cwd() / "lab/check/run")
exec(pathlib.Path(__file__).read_text().replace("sys.exit(main())", "pass").replace("1 if TINY else 4", "3"))
TARN = pathlib.Path(os.environ.get("RELEASE", ".")).resolve() / "tarn"
folder = pathlib.Path(tempfile.mkdtemp(prefix="slow-schema-"))
run = Run(types.SimpleNamespace(profile="calm", seed=1, datasets="plain", faults=None, callers=None, crowd=False, rate=1, heal=180, server_memory=None, keep_data=False,
                                port=int(os.environ.get("BAR_PORT", 14000)), net=os.environ.get("BAR_NET", "127.0")), folder)


def http(region, method, path, body=None, **headers):
    request = urllib.request.Request(f"http://{run.args.net}.0.1:{run.nodes[region + '-gateway-1']['port']}/v1/datasets/{path}", body and json.dumps(body).encode(), headers, method=method)
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=45))
    except urllib.error.HTTPError as error:
        return json.load(error)


def must(*words, **headers):
    answer = http(*words, **headers)
    assert "error" not in answer, answer
    return answer


def definition(*fields):
    return dict(key=["k"], partitions=1, schema=dict(type="record", name="R", fields=[dict(name="k", type="string")] + [dict(name=f, type="long", default=0) for f in fields]))


def read(phase, name, token):
    begun, answer = time.time(), http("central", "POST", f"{name}/get", dict(keys=["a"], **(dict(session=token) if token else {})))
    outcomes[phase, name, "session" if token else "plain"].append((re.sub(r"\d+ ms", "N ms", answer.get("error", {}).get("message", "")), time.time() - begun))


def play(phase, seconds):
    """East adds a field to one dataset every 4 s, and writes both twice a second. Central reads both, with and without east's token."""
    end, due, readers = time.time() + seconds, 0, []
    while time.time() < end:
        if time.time() > due and os.environ.get("CONTROL") != "1":
            due = time.time() + 4
            fields.append(f"f{len(fields)}")
            must("east", "PUT", "changed", definition(*fields), **{"If-Match": json.dumps(must("east", "GET", "changed")["revision"])})
        for name in NAMES:
            token = must("east", "POST", f"{name}/write", dict(writes=[dict(key="a", value=dict(n=2))]))["session"]
            for session in (None, token):
                readers.append(threading.Thread(target=read, args=(phase, name, session)))
                readers[-1].start()
        time.sleep(.5)
    return readers


NAMES, fields, outcomes = ("changed", "unchanged"), ["n"], collections.defaultdict(list)
try:
    run.lay_out()
    run.start(run.nodes)
    run.heal()
    for name in NAMES:
        must("east", "PUT", name, definition("n"))
        must("east", "POST", f"{name}/write", dict(writes=[dict(key="a", value=dict(n=1))]))
    time.sleep(8)
    assert all(must("central", "POST", f"{name}/get", dict(keys=["a"]))["values"][0] for name in NAMES)
    run.links("central", int(os.environ.get("DELAY", 900)))
    time.sleep(float(os.environ.get("BEFORE", 15)))
    readers = play("slow", 30)
    run.tarn("region", "drain", "central", "--region", "east", region="east", timeout=12)
    readers += play("slow and drained", 35)
    [reader.join() for reader in readers]
    for kind, reads in sorted(outcomes.items()):
        print(kind, len(reads), f"reads, longest {max(t for _, t in reads):.1f} s, failed:", dict(collections.Counter(e for e, _ in reads if e)))
    status = int(any("expected state" in e for kind, reads in outcomes.items() for e, _ in reads))
except Exception as error:
    print("the set-up failed:", repr(error))
    status = 2
finally:
    run.stop()
    shutil.rmtree(folder)
sys.exit(status)
