"""An embedded reader of release 0.4.0 ignores the keys' own event times in the restored backup of a patched version, and counts an event twice.

CONTROL=1 uses this release's reader. TARN_PREVIOUS_RELEASE names a built release 0.4.0. A reader that is refused by name passes."""
import sys
sys.path[:0] = ["../shared/bugs/lib"]
from plain import *

READER = """
import dev.tarn.client.*; import dev.tarn.embedded.*;
void main(String[] args) throws Exception {
    try (var tarn = TarnClient.connect(Path.of(args[0]), "east");
         var reader = EmbeddedReader.open(tarn, EmbeddedOptions.of(args[1], Path.of(args[2])), Duration.ofSeconds(25))) {
        Thread.sleep(3000);
        IO.println("reads " + reader.records().getAll(List.of("k0")).values().getFirst().get("n"));
    }
}"""

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": "k0", "n": 5}], "--as-of", "2024-01-01T00:00:00Z")
    c.push([{"id": "k0", "n": 6}], "--patch", "--as-of", "2024-01-01T02:00:00Z")
    c.run("export", NAME, c.scratch / "d.backup")
    c.run("restore", NAME, c.scratch / "d.backup", "--confirm")
    c.write({"key": "k0", "add": {"n": 1}, "at": "2024-01-01T01:00:00Z"})
    (c.scratch / "Reader.java").write_text(READER)
    release = "." if CONTROL else os.environ["TARN_PREVIOUS_RELEASE"]
    done = subprocess.run(["java", "-cp", f"{release}/build/lib/*", c.scratch / "Reader.java", c.env["TARN_CLUSTER"], NAME, c.scratch / "copy"], capture_output=True, text=True)
    print(done.stdout[-600:], done.stderr[-1500:])
    setup("reads" in done.stdout or "release 0.4.0" in done.stdout + done.stderr, "the reader neither read nor was refused by name")
    verdict(["a sum of 6 reads as 7"] if "reads 7" in done.stdout else [])
