"""An application with an embedded reader and a client, in a process of its own, built on a given release's jars."""
import json, pathlib, subprocess, uuid
from upgrades_kit import Setup

JAVA = next(pathlib.Path("/usr/lib/jvm").glob("*-25-*")) / "bin" / "java"
SOURCE = r'''
import dev.tarn.client.*;
import dev.tarn.embedded.*;

void main(String[] a) {
    TarnClient client = TarnClient.connect(Path.of(a[0]), "east");
    EmbeddedReader reader = EmbeddedReader.start(client, EmbeddedOptions.of(a[1], Path.of(a[2])));
    ReadOptions plain = ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));
    ReadOptions cached = plain.withCache(client.newCache(1 << 20, Duration.ofSeconds(2)));
    try { reader.ready().get(60, TimeUnit.SECONDS); IO.println("@ready"); } catch (Exception e) { IO.println("@not ready " + e); }
    for (String line; (line = IO.readln()) != null; ) {
        List<String> words = List.of(line.split(" "));
        try {
            String how = words.getFirst();
            if (how.equals("status")) { IO.println("@" + reader.status()); continue; }
            if (how.equals("scan")) { List<String> all = new ArrayList<>(); reader.scan(r -> { String t; try { t = r.key() + "=" + r.record(); } catch (Exception e) { t = "0x" + HexFormat.of().formatHex(r.keyBytes()) + ": " + e.getMessage(); } all.add(t); }); IO.println("@" + all.size() + " rows " + all); continue; }
            var found = (how.equals("embedded") ? reader.records() : client.records(a[1]))
                    .getAll(words.subList(1, words.size()), how.equals("cached") ? cached : plain);
            IO.println("@{\"values\": " + found.values() + ", \"version\": " + found.version() + ", \"lag_ms\": " + found.lagMs() + "}");
        } catch (Exception e) {
            IO.println("@failed: " + e);
        }
    }
    Runtime.getRuntime().halt(0);
}
'''


class Reader:
    def __init__(self, site, dataset, tarn, folder=None):
        lib = next(p for p in (tarn.parent / "lib", tarn.parent / "build/lib") if p.exists())
        home = site.scratch / f"reader-{uuid.uuid4().hex[:6]}"
        home.mkdir()
        (home / "App.java").write_text(SOURCE)
        self.folder, self.log = folder or home / "copy", home / "log"
        self.process = subprocess.Popen(
            [JAVA, "-Xmx300m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
             "--sun-misc-unsafe-memory-access=allow", f"-Djava.io.tmpdir={home}", "-cp", f"{lib}/*", home / "App.java",
             site.file, dataset, self.folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.log.open("w"), text=True)
        self.ready = self.answer() == "ready"

    def answer(self):
        for line in self.process.stdout:
            if line.startswith("@"):
                return json.loads(line[1:]) if line.startswith("@{") else line[1:].strip()
        raise Setup("the reader ended: " + self.log.read_text()[-600:])

    def ask(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return self.answer()

    def close(self):
        self.process.stdin.close()
        self.process.wait()
