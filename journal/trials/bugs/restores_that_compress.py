"""A restore now compresses by default. Datasets of over 8 MiB with all that a backup can hold must read the same afterward, and take later writes as before.
It also pushes from a pipe, which the sample must not use up. RUNNING names a local cluster that is up."""
import base64, random, sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

base.TARN = PROGRAM = pathlib.Path(os.environ.get("PROGRAM", TARN))
PROSE = " ".join(f"feature_{n:x}={n % 97}" for n in random.Random(1).sample(range(1 << 24), 900))
KEYS, bugs = [f"k{n}" for n in range(900)], []


def write(name, writes):
    for at in range(0, len(writes), 100):
        setup((answer := c.gateway("east").post(name, "write", {"writes": writes[at:at + 100]}))[0] == 200, answer)


def alike(what, name, keys):
    for at in range(0, len(keys), 450):
        for key, one, other in zip(keys[at:], *(values(c, dataset, *keys[at:at + 450]) for dataset in (name, name + "-copy"))):
            if one != other:
                return bugs.append(f"{name} {what}: {key} reads {str(other)[-100:]}, not {str(one)[-100:]}")


def case(tag, options, first, later, keys=KEYS):
    name = f"{NAME}-{tag}"
    for dataset in name, name + "-copy":
        c.run("dataset", "create", dataset, "--partitions", 2, *options)
    write(name, first)
    c.run("export", name, backup := c.scratch / f"{tag}.backup")
    c.run("restore", name + "-copy", backup, "--confirm")
    size = c.json("versions", name + "-copy")["versions"][-1]["bytes"]
    print(tag, "is restored in", size, "bytes", flush=True)
    setup(size < 4 << 20, "it wasn't compressed")
    alike("after the restore", name, keys)
    for dataset in name, name + "-copy":
        write(dataset, later)
    alike("after more writes", name, keys)
    c.run("export", name + "-copy", backup := c.scratch / f"{tag}-2.backup")
    c.run("restore", name + "-copy", backup, "--confirm")
    alike("after a second restore", name, keys)
    return name


def schema(tag, *fields):
    return "--key", "id", "--schema", c.file(tag + ".avsc", json.dumps({"type": "record", "name": "R", "fields": [
        {"name": "id", "type": "string"}, {"name": "text", "type": "string"}, *fields]}))


with One() as c:
    sums = [{"key": key, "add": {"sum": 0.1}, "id": key} for key in KEYS[::7]]
    counted = schema("sums", {"name": "sum", "type": "float", "default": 0}, {"name": "need", "type": "long"})
    case("sums", counted,
         [{"key": key, "value": {"text": key + PROSE, "need": 1}} for key in KEYS[50:]] + [{"key": key, "set": {"text": key + PROSE}} for key in KEYS[:50]] + sums,
         sums + [{"key": key, "set": {"need": 2}} for key in KEYS[::2]] + [{"key": key, "add": {"sum": 0.3}} for key in KEYS[::3]])
    case("order", (*schema("order", {"name": "t", "type": "long"}), "--order-by", "t"),
         [{"key": key, "value": {"text": key + PROSE, "t": 5}} for key in KEYS] + [{"key": key, "delete": True, "at": 7} for key in KEYS[::9]],
         [{"key": key, "value": {"text": "late", "t": 4 + n % 5}} for n, key in enumerate(KEYS[:300])])
    odd = [b"", b"\x28\xb5\x2f\xfd", b"\x28\xb5\x2f\xfd\0\0", b"\x28\xb5\x2f\xfd" + PROSE.encode(), b"\0", b"\xff" * 9, bytes(70_000), random.randbytes(9000)]
    blobs = [{"key": key, "value": base64.b64encode(odd[n] if n < len(odd) else (key + PROSE).encode()).decode()} for n, key in enumerate(KEYS)]
    case("bytes", ["--bytes"], blobs, [{**blob, "key": key} for blob, key in zip(blobs[:20], KEYS[100:])])
    name = case("expiry", (*schema("expiry"), "--ttl", "150s"), [{"key": key, "value": {"text": key + PROSE}} for key in KEYS], [])

    c.create({"text": "string"}, "--partitions", 2)
    rows = "".join(json.dumps({"id": key, "text": key + PROSE}) + "\n" for key in KEYS)
    pushed = subprocess.run([PROGRAM, "push", NAME, "-", "--json"], input=rows, text=True, env=c.env, capture_output=True)
    print("from a pipe:", pushed.stdout, flush=True)
    if values(c, NAME, *KEYS) != [{"text": key + PROSE} for key in KEYS]:
        bugs.append("a pipe's push lacks rows")
    if not until(lambda: time.sleep(5) or not any(values(c, name + "-copy", *KEYS[::30])), 200):
        bugs.append("restored values don't expire")
    verdict(bugs)
