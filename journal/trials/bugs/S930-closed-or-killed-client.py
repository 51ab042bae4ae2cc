"""A Java client is closed, and its write then lands on top of one that was begun after close() had returned (concepts/promises.md, clients/java.md).

Only that client's link to the log is slow, and it stalls for 2.5 s with the first attempt in it, or with the one that ATTEMPT names. The batch also holds a key that another client keeps writing.
KILL=1 ends its process without closing it. CONTROL=1 leaves the stall out."""
import asyncio, collections, re, subprocess, threading, time
from writers_kit import *
from program import command

DELAY_MS = int(os.environ.get("DELAY_MS", 200))
attempts = collections.defaultdict(list)
SOURCE = r'''
void run() throws Exception {
    int delay = Integer.getInteger("delay");
    TarnClient near = connect("east");
    await(near.admin().createDataset(spec(1).setHomeRegion("east").build(), null));
    RawDataset data = near.raw(NAME);
    data.put(bytes("warm"), bytes("up"));
    Thread.ofPlatform().daemon().start(() -> { while (true) await(data.writeAsync(List.of(Write.put(bytes("busy"), bytes("x"))))); });
    Process far = new ProcessBuilder(Files.readAllLines(SCRATCH.resolve("far"))).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    List<String> keys = new ArrayList<>();
    for (String line; (line = far.inputReader().readLine()) != null; ) {
        String key = line.split(":")[0];
        if (line.endsWith("killed")) far.waitFor();
        data.put(bytes(key), bytes("new"));
        keys.add(key);
        System.out.println(line + "; then the new value was saved");
    }
    if (far.waitFor() != 0) end(2, "could not set up");
    sleep(10_000);
    List<String> undone = keys.stream().filter(key -> "old".equals(text(data.get(bytes(key)).value()))).toList();
    if (!undone.isEmpty()) bug("BUG: " + undone.size() + " of " + keys.size() + " saved writes were undone by a client that had been closed: " + undone);
    end(0, "ok: all " + keys.size() + " later writes stand");
}
'''
FAR = r'''
void run() throws Exception {
    int delay = Integer.getInteger("delay");
    Path slow = SCRATCH.resolve("slow");
    for (int round = 0; round < 6; round++) {
        TarnClient client = connect("west");
        client.raw(NAME).put(bytes("warm"), bytes("up"));
        Files.createFile(slow);
        client.raw(NAME).writeAsync(List.of(Write.put(bytes("busy"), bytes("y")), Write.put(bytes("k" + round), bytes("old"))));
        Path held = SCRATCH.resolve("k" + round + "-" + System.getenv().getOrDefault("ATTEMPT", "1"));
        for (int i = 0; i < 400 && !Files.exists(held); i++) sleep(10);
        if (System.getenv("KILL") != null) {
            System.out.println("k" + round + ": killed");
            Runtime.getRuntime().halt(0);
        }
        long began = System.nanoTime();
        client.close();
        System.out.println("k" + round + ": close() returned after " + (System.nanoTime() - began) / 1_000_000 + " ms");
        sleep(delay + 1600);
        Files.delete(slow);
    }
    Runtime.getRuntime().halt(0);
}
'''


async def pipe(source, sink):
    chunks = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await chunks.get()
            await asyncio.sleep(due - time.time())
            if not data:
                return sink.close()
            sink.write(data)
    task, data = asyncio.create_task(deliver()), True
    while data:
        try:
            data = await source.read(65536)
        except OSError:
            data = b""
        stall = 0
        if key := re.search(rb"(k\d)\x1a\x03old", data):
            attempts[key[1].decode()].append(time.time())
            (far / f"{key[1].decode()}-{len(attempts[key[1].decode()])}").touch()
            stall = 2.5 * (len(attempts[key[1].decode()]) == (0 if CONTROL else int(os.environ.get("ATTEMPT", 1))))
        chunks.put_nowait((time.time() + stall + (far / "slow").exists() * DELAY_MS / 1000, data))
    await task


async def relay():
    async def accept(reader, writer):
        back, forth = await asyncio.open_connection(f"{c.args.net}.0.1", writer.get_extra_info("sockname")[1])
        await asyncio.gather(pipe(reader, forth), pipe(back, writer))
    servers = [await asyncio.start_server(accept, f"{c.args.net}.9.1", c.nodes[name]["port"]) for name in c.names("log")]
    await servers[0].serve_forever()


with wide() as c:
    near, far = c.dir / "near", c.dir / "far"
    near.mkdir(), far.mkdir()
    (far / "hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n" + "".join(f"{c.args.net}.{9 * ('-log-' in n)}.1 {n}\n" for n in c.nodes))
    threading.Thread(target=lambda: asyncio.run(relay()), daemon=True).start()
    (near / "far").write_text("\n".join(map(str, command(FAR, c.dir, far, jvm=(f"-Ddelay={DELAY_MS}", f"-Djdk.net.hosts.file={far}/hosts")))))
    status = subprocess.run(command(SOURCE, c.dir, near, jvm=(f"-Ddelay={DELAY_MS}", f"-Djdk.net.hosts.file={c.dir}/hosts-east")), timeout=240).returncode
print("attempts left at", {key: [round(t - times[0], 1) for t in times] for key, times in attempts.items()})
sys.exit(status)
