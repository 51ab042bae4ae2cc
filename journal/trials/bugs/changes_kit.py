"""A dataset that is placed by its first key column, and a consumer's copy of it. CLI_PORT names a running Cli.java."""
from cures_kit import *
import cli


class Dataset:
    def __init__(self, c, name, *options):
        self.c, self.name, self.gateway = c, name, c.gateway("east")
        os.environ["TARN_CLUSTER"] = c.env["TARN_CLUSTER"]
        fields = [{"name": column, "type": "string"} for column in "mc"] + [{"name": "text", "type": ["null", "string"], "default": None}]
        schema = c.file(name + ".avsc", json.dumps({"type": "record", "name": "R", "fields": fields}))
        self.run("dataset", "create", name, "--key", "m,c", "--place-by", "m", "--schema", schema, *options)

    def run(self, *words):
        ran = cli.tarn(*words, "--json", timeout=300)
        if (flag := ran.returncode and re.search(r"--confirm=[\w@,-]+", ran.stdout)) and flag[0] not in words:
            return self.run(*words, flag[0])
        setup(ran.returncode == 0, f"{words[:2]}: {ran.stdout}{ran.stderr}")
        return json.loads(ran.stdout)

    def post(self, verb, **body):
        for _ in range(100):
            status, answer = self.gateway.post(self.name, verb, body)
            if status not in (429, 503, 599):
                break
            time.sleep(.3)
        setup(status == 200, f"{verb}: {status} {answer}")
        return answer

    def cut(self):
        return self.run("cut", self.name, "--valid-for", "10s")["cut"]

    def push(self, rows, *options):
        return self.run("push", self.name, self.c.rows(self.name + ".jsonl", [{"m": m, "c": c, "text": text} for (m, c), text in rows.items()]), *options)

    def put(self, rows):
        return self.post("write", writes=[{"key": key, "value": {"text": text}} for key, text in rows.items()])

    def delete(self):
        self.run("dataset", "delete", self.name, "--confirm")


class Copy:
    def __init__(self, dataset):
        self.dataset, self.token, self.by_id, self.resets = dataset, None, {}, -1

    def call(self):
        return self.apply(self.dataset.post("changes", wait_ms=50, **({"from": self.token} if self.token else {})))

    def apply(self, answer):
        if answer["reset"]:
            self.by_id, self.resets = {}, self.resets + 1
        self.by_id |= {row["id"]: row for row in answer["rows"]}
        self.token = answer["next"]
        return answer

    def catch_up(self):
        since = time.time()
        while True:
            asked, answer = time.time(), self.call()
            if not answer["more"] and asked - answer["lag_ms"] / 1000 > since:
                return self.rows()
            setup(time.time() < since + 120, "the consumer never catches up")

    def rows(self):
        return {tuple(row["key"]): row["value"]["text"] for row in self.by_id.values() if row["value"]}
