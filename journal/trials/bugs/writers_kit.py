"""The recorded check's smallest cluster, with its relay between the regions. TARN names another release's launcher."""
import argparse, contextlib, http.client, importlib.machinery, json, os, pathlib, shutil, signal, sys, tempfile, types
os.environ["TINY"] = "1"
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
import cluster
check = types.ModuleType("check")
check.__file__ = "lab/check/run"
exec(pathlib.Path(check.__file__).read_text(), check.__dict__)
check.TARN = cluster.TARN = pathlib.Path(os.environ.get("TARN", "tarn")).resolve()
CONTROL, REGIONS = os.environ.get("CONTROL") == "1", check.REGIONS
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))


class Wide(check.Run):
    def post(self, region, dataset, verb, body):
        c = http.client.HTTPConnection(f"{self.args.net}.0.1", self.nodes[f"{region}-gateway-1"]["port"], timeout=60)
        try:
            c.request("POST", f"/v1/datasets/{dataset}/{verb}", json.dumps(body), {"Content-Type": "application/json"})
            reply = c.getresponse()
            return reply.status, json.loads(reply.read())
        finally:
            c.close()

    def create(self, name, partitions):
        (self.dir / "row.avsc").write_text(json.dumps({"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "s", "type": "string"}]}))
        done = self.tarn("dataset", "create", name, "--key", "id", "--schema", self.dir / "row.avsc", "--partitions", partitions)
        assert done.returncode == 0, done.stderr

    def put(self, region, dataset, keys, text=""):
        return self.post(region, dataset, "write", {"writes": [{"key": key, "value": {"s": text}} for key in keys]})


@contextlib.contextmanager
def wide():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    args = argparse.Namespace(profile="calm", seed=1, datasets=None, faults=None, callers=None, port=int(os.environ.get("BAR_PORT", 14000)), heal=240,
                              net=os.environ.get("BAR_NET", "127.0"), crowd=False, rate=1, server_memory=None, keep_data=False)
    run = Wide(args, pathlib.Path(tempfile.mkdtemp(prefix="wide-")))
    try:
        run.lay_out()
        run.start(run.nodes)
        run.heal()
        yield run
    finally:
        run.stop()
        shutil.rmtree(run.dir, ignore_errors=True)
