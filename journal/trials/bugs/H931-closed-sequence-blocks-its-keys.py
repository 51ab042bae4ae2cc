"""A sequence is closed while it insists, and its client's next write of the key is refused after 10 s, though the link stalled for only 2.5 s (promise 53).

Even rounds stall the third attempt. Odd rounds are the control, and stall the second. CONTROL=1 has only those."""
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
    far.inputReader().lines().forEach(System.out::println);
    Runtime.getRuntime().halt(far.waitFor());
}
'''
FAR = r'''
void run() throws Exception {
    int delay = Integer.getInteger("delay");
    RawDataset data = connect("west").raw(NAME);
    data.put(bytes("warm"), bytes("up"));
    int refused = 0;
    for (int round = 0; round < 6; round++) {
        byte[] key = bytes("k" + round);
        try (WriteSequence sequence = data.sequence()) {
            await(sequence.writeAsync(dataset -> List.of(Write.put(bytes("warm"), bytes("up"))))).requireSaved();
            Files.createFile(SCRATCH.resolve("slow"));
            sequence.writeAsync(dataset -> List.of(Write.put(bytes("busy"), bytes("y")), Write.put(key, bytes("old"))));
            Path held = SCRATCH.resolve("k" + round + (CONTROL || round % 2 == 1 ? "-2" : "-3"));
            for (int i = 0; i < 300 && !Files.exists(held); i++) sleep(10);
        }
        Files.delete(SCRATCH.resolve("slow"));
        long began = System.nanoTime();
        WriteResult.Outcome outcome = await(data.writeAsync(List.of(Write.put(key, bytes("new"))))).outcome();
        System.out.println("k" + round + ": the next write was " + outcome + " after " + (System.nanoTime() - began) / 1_000_000 + " ms");
        refused += outcome == WriteResult.Outcome.SAVED ? 0 : 1;
    }
    if (refused > 0) bug("BUG: " + refused + " writes failed on a sound link");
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
            stall = 2.5 * (len(attempts[key[1].decode()]) == (2 if CONTROL or int(key[1][1:]) % 2 else 3))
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
