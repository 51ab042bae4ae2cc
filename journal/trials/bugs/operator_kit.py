"""What the scripts of finds 1970 to 1979 share. Run them from a checkout's root. RUNNING names a local cluster's folder, to use that one."""
import importlib.util, pathlib
_spec = importlib.util.spec_from_file_location("operating_kit", next(
    p for p in (pathlib.Path(__file__).resolve().parents[1] / "operating/kit.py", pathlib.Path("/work/shared/bugs/operating/kit.py")) if p.exists()))
_kit = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(_kit)
globals().update({name: value for name, value in vars(_kit).items() if not name.startswith("_")})
TAG = f"p{os.getpid()}"


class Ops(Site):
    def __enter__(self):
        self.shared = os.environ.get("RUNNING")
        if not self.shared:
            return super().__enter__()
        self.scratch, self.dir = pathlib.Path(tempfile.mkdtemp(prefix="op-")), pathlib.Path(self.shared)
        self.keys, self.env = self.dir / "security", {**os.environ, "TARN_CLUSTER": str(self.dir / "cluster.toml")}
        self.urls = {n["region"]: n["http"] for n in self.nodes(role="gateway")}
        return self

    def __exit__(self, *_):
        if not self.shared:
            return super().__exit__()
        self.resume()
        for child in self.children:
            child.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.scratch, ignore_errors=True)

    def tell(self, *words, **how):
        done = self.run(*words, check=False, **how)
        say("tarn", *[str(w).replace(f"{self.scratch}/", "") for w in words], "->", brief(done, 500))
        return done

    def fresh(self, name, *keys, region="east", seconds=90):
        """The values, with every write that was saved before the call."""
        asked = time.time()
        while True:
            began = time.time()
            status, answer = self.call(name, "get", region=region, keys=keys, timeout_ms=10000)
            if status == 200 and began - answer["lag_ms"] / 1000 > asked:
                return answer["values"]
            setup(time.time() < asked + seconds, f"no fresh answer from {name}: {str(answer)[:300]}")
            time.sleep(.3)

    def snapshot_log(self, tag="snap"):
        """Copies each log node's disk at one moment."""
        logs = self.nodes(role="log")
        self.pause(*[n["name"] for n in logs])
        time.sleep(.3)
        for node in logs:
            subprocess.run(["cp", "-a", "--sparse=always", node["dir"], self.scratch / f"{tag}-{node['name']}"], check=True)
        self.resume()

    def put_log_back(self, tag="snap"):
        logs = self.nodes(role="log")
        self.stop(*[n["name"] for n in logs])
        for node in logs:
            shutil.rmtree(node["dir"])
            subprocess.run(["cp", "-a", "--sparse=always", self.scratch / f"{tag}-{node['name']}", node["dir"]], check=True)
        self.start(*[n["name"] for n in logs], check=False)

    def override(self):
        """Follows runbook/log-nodes.md until commands work again."""
        setup(until(lambda: self.run("log", "override", check=False).returncode, 60), "the loss was not noticed")
        for _ in range(8):
            self.run("log", "override", "--confirm", check=False)
            if until(lambda: self.run("log", "override", check=False).returncode == 0, 15):
                return time.sleep(5)
        setup(False, "the override did not help")
