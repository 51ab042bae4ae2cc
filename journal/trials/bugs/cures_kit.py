"""What the scripts on the cures of 0.6.0 share. Run them from a checkout's root. RUNNING names the folder of a local cluster that is up."""
import datetime, http.client, os, pathlib, re, ssl, sys, urllib.request
sys.path[:0] = [str(pathlib.Path("../shared/bugs", folder).resolve()) for folder in ("lib", "restore")]
from plain import *
from source import Source, values

OLD = pathlib.Path(os.environ.get("TARN_PREVIOUS_RELEASE", "/none")) / "tarn"


def moment(ago=0):
    return (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(seconds=ago)).isoformat(timespec="milliseconds")


class One(Plain):
    """One region."""
    program = TARN

    def up(self):
        self.must("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port, program=self.program)

    def start(self, *words, program=TARN):
        env = {**self.env, "TARN_JAVA_OPTS": "-Xmx400m -XX:TieredStopAtLevel=1"}
        return subprocess.Popen([program, *map(str, words)], env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def end(self, process):
        """Prints what it said, and returns whether it succeeded."""
        self.said = " ".join(re.sub(r"Reading +\d+%.*?\)", "", process.communicate(timeout=240)[0]).split())
        words = " ".join(map(str, process.args[1:]))[:150]
        print(f"{'old ' * (process.args[0] == OLD)}tarn {words} -> {process.returncode} {self.said[-700:]}".replace(f"{self.scratch}/", ""), flush=True)
        return process.returncode == 0

    def show(self, *words, **how):
        return self.end(self.start(*words, **how))

    def must(self, *words, **how):
        setup(self.show(*words, **how), f"no {words[0]}")

    def rows(self, name, rows):
        return self.file(name, "".join(json.dumps(row) + "\n" for row in rows))

    def cut(self, name=NAME):
        return self.run("cut", name).stdout.strip()

    def read(self, *keys, name=NAME):
        return [row and row["n"] for row in values(self, name, *keys)]

    def frozen_restore(self, *words):
        """Stopped just after it has announced its cut."""
        restore = self.start("restore", *words, "--confirm")
        while "are kept" not in (line := restore.stdout.readline()):
            setup(line, "the restore announced no cut")
        restore.send_signal(signal.SIGSTOP)
        print(line.strip(), flush=True)
        return restore

    def thaw(self, process):
        process.send_signal(signal.SIGCONT)
        return self.end(process)


class Three(One):
    """Three regions, which may be secure if they are running already."""
    up = Plain.up

    def gateway(self, region):
        gateway, security = super().gateway(region), self.dir / "security"
        if security.exists():
            gateway.connection = link = http.client.HTTPSConnection(
                gateway.connection.host, gateway.connection.port, timeout=20, context=ssl.create_default_context(cafile=security / "ca.pem"))
            login, request = {"Authorization": "Bearer " + (security / "users/admin.password").read_text().strip()}, link.request
            link.request = lambda method, path, body, headers: request(method, path, body, headers | login)
        return gateway


class Old(One):
    """Begins on the release that TARN_PREVIOUS_RELEASE names."""
    program = OLD

    def create(self, fields, *options, name=NAME):
        schema = {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}]
                  + [{"name": n, "type": ["null", t], "default": None} for n, t in fields.items()]}
        self.old("dataset", "create", name, "--key", "id", "--schema", self.file("row.avsc", json.dumps(schema)), "--partitions", 2, *options)

    def old(self, *words):
        self.must(*words, program=OLD)

    def restart(self, *roles):
        for role in roles:
            for node in self.nodes(role=role):
                os.kill(node["pid"], signal.SIGTERM)
                until(lambda: not self.nodes(name=node["name"])[0]["up"], 60)
                self.must("local", "start", "--dir", self.dir, node["name"])

    def upgrade(self, *roles):
        self.restart(*(roles or ("log", "controller", "server", "gateway")))
        url = f"http://127.0.0.1:{self.port + 7}/metrics"
        setup(until(lambda: re.search(r"^tarn_controller_format\S* 6", urllib.request.urlopen(url).read().decode(), re.M), 120), "no format 6")
