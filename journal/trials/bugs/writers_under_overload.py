"""Java clients overload a local cluster's log. Every outcome is recorded, and then checked against the log itself. Run it from a checkout's root.

WRITERS has a letter for each client: r awaits room(), s writes sequences and awaits room(), f floods, and l writes little.
MBIT narrows loopback, in a network namespace of its own. FAULTS=1 kills and pauses log nodes. TASKS adds a push with so many clients. CLIENTS and NODES name builds, such as a release's.
It exits with 1 for a write that is lost, doubled, out of order, refused but saved, or never ended, and without FAULTS for one that is refused despite room()."""
import os, pathlib, random, subprocess, sys, time
if os.environ.get("MBIT") and not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
if os.environ.get("MBIT"):
    subprocess.run("/usr/sbin/ip link set lo up", shell=True, check=True)
shared = pathlib.Path.cwd().parent / "shared/bugs"
sys.path[:0] = [str(shared / "lib"), str(next(shared.glob("*/program.py")).parent)]
import cluster, program
from plain import Plain

SOURCE = r'''
static String env(String name, String usual) { return System.getenv().getOrDefault(name, usual); }
static final long MAGIC = 0x7a11c0de5eed1234L;
static final int VALUE = 10_000, PARTITIONS = Integer.parseInt(env("PARTITIONS", "12"));
record Sent(int client, int sequence, int key) {}
final Map<Long, Sent> sent = new ConcurrentHashMap<>();
final Map<Long, String> ends = new ConcurrentHashMap<>();
final Map<String, Integer> counts = new ConcurrentSkipListMap<>(), bad = new ConcurrentSkipListMap<>();
final AtomicLong ids = new AtomicLong(), longest = new AtomicLong();

void write(TarnClient tarn, int client, char mode, long until) {
    RawDataset d = tarn.raw(NAME);
    Random random = new Random();
    WriteSequence sequence = null;
    AtomicBoolean failed = new AtomicBoolean(true);
    for (int number = 0; System.nanoTime() < until; ) {
        if (mode == 's' && failed.get()) {
            if (sequence != null) { sequence.close(); sleep(500); }
            sequence = d.sequence(); number++; failed = new AtomicBoolean();
        }
        if (mode == 'r') d.room().join(); else if (mode == 's') sequence.room().join(); else sleep(mode == 'f' ? 20 : 50);
        List<Write> writes = new ArrayList<>();
        List<Long> own = new ArrayList<>();
        for (int i = 0; i < (mode == 'l' ? 1 : 30); i++) {
            byte[] value = new byte[VALUE];
            random.nextBytes(value);
            long id = ids.incrementAndGet();
            int key = random.nextInt(random.nextInt(4) == 0 ? 3 : 500);
            ByteBuffer.wrap(value).putLong(MAGIC).putLong(id);
            sent.put(id, new Sent(client, number, key));
            own.add(id);
            writes.add(Write.put(bytes((env("SHARED", "").isEmpty() ? client : 0) + "-" + key), value));
        }
        long began = System.nanoTime();
        AtomicBoolean flag = failed;
        (mode == 's' ? sequence.writeAsync(x -> writes) : d.writeAsync(writes)).thenAccept(result -> {
            longest.accumulateAndGet((System.nanoTime() - began) / 1_000_000, Math::max);
            if (!result.saved()) flag.set(true);
            for (int i = 0; i < own.size(); i++) {
                TarnException failure = result.failure();
                String end = "" + (result.outcomes().isEmpty() ? result.outcome() : result.outcomes().get(i));
                counts.merge(mode + " " + end + (end.equals("SAVED") ? "" : " in a batch that is " + result.outcome() + ": " + failure.getMessage().replaceAll("\\d+", "N").replaceAll("(?s)(.{150}).*", "$1")), 1, Integer::sum);
                if (end.equals("REFUSED") && (mode == 'r' || mode == 's') && env("FAULTS", "").isEmpty()) bad.merge("refused despite room()", 1, Integer::sum);
                ends.put(own.get(i), end);
            }
        });
    }
}

void push(TarnClient tarn, int tasks) {
    String name = NAME + "p";
    int rows = Integer.parseInt(env("ROWS", "3000"));
    long began = System.nanoTime();
    try {
        PushJob job = await(PushJob.begin(tarn, name, AsOf.time(Instant.now().minusSeconds(5)), 0));
        List<CompletableFuture<TaskResult>> results = IntStream.range(0, tasks).mapToObj(t -> CompletableFuture.supplyAsync(() -> {
            TaskWriter task = job.newTask(32 << 20);
            for (int i = 0; i < rows; i++) task.put(bytes(t + "-" + i), row(t, i));
            return await(task.finish());
        }, work -> new Thread(work).start())).toList();
        List<TaskResult> all = results.stream().map(CompletableFuture::join).toList();
        System.out.println("the push was saved in " + (System.nanoTime() - began) / 1_000_000 + " ms");
        await(job.commit(all));
        await(tarn.admin().awaitServed(name, 1, Duration.ofSeconds(100)));
        for (int t = 0; t < tasks; t++) for (int i = 0; i < rows; i += 7)
            if (!Arrays.equals(row(t, i), tarn.raw(name).get(bytes(t + "-" + i), ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(20))).value())) bad.merge("wrong pushed row", 1, Integer::sum);
        System.out.println("the push was read");
    } catch (RuntimeException e) {
        bad.put("push: " + e, 1);
    }
}

static byte[] row(int task, int i) { byte[] row = new byte[VALUE]; new Random(task * 1_000_000L + i).nextBytes(row); return row; }

void run() throws Exception {
    TarnClient admin = connect("east");
    await(admin.admin().createDataset(spec(PARTITIONS).build(), null));
    int tasks = Integer.parseInt(env("TASKS", "0")), seconds = Integer.parseInt(env("SECONDS", "25"));
    if (tasks > 0) await(admin.admin().createDataset(spec(6).setName(NAME + "p").build(), null));
    String modes = env("WRITERS", "rrrrrrrr");
    List<TarnClient> clients = modes.chars().mapToObj(x -> connect("east")).toList();
    clients.forEach(client -> client.raw(NAME).put(bytes("warm"), bytes("x")));
    System.out.println("ready");
    long until = System.nanoTime() + seconds * 1_000_000_000L;
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < modes.length(); i++) { int c = i; threads.add(Thread.ofPlatform().start(() -> write(clients.get(c), c, modes.charAt(c), until))); }
    Thread pusher = Thread.ofPlatform().start(() -> { if (tasks > 0) push(admin, tasks); });
    for (Thread thread : threads) if (!thread.join(Duration.ofSeconds(seconds + 60))) bad.merge("a writer hangs", 1, Integer::sum);
    for (int i = 0; i < 450 && ends.size() < sent.size(); i++) sleep(100);
    if (ends.size() < sent.size()) bad.put("never ended", sent.size() - ends.size());
    counts.forEach((what, n) -> System.out.println(n + " " + what));
    System.out.println("the longest write took " + longest + " ms");
    if (!pusher.join(Duration.ofSeconds(150))) bad.put("the push hangs", 1);

    var topic = dev.tarn.log.Topic.stream(await(admin.admin().describe(NAME)));
    var log = new dev.tarn.log.KafkaLog(ClusterFile.read(CLUSTER), "east");
    byte[] beat = dev.tarn.log.StreamMarks.heartbeat(await(admin.admin().describe(NAME)));
    Map<Long, Integer> found = new ConcurrentHashMap<>();
    Map<Sent, Integer> partitionOf = new ConcurrentHashMap<>();
    IntStream.range(0, PARTITIONS).parallel().forEach(p -> {
        Long end;
        while ((end = log.append(topic, p, beat).exceptionally(x -> null).join()) == null) sleep(500);
        Map<Sent, Long> last = new HashMap<>();
        try (var cursor = log.open(topic, p, 0, dev.tarn.log.LogRecord.NO_EPOCH)) {
            for (long at = -1; at < end; ) for (var record : cursor.next().join()) {
                at = record.offset();
                ByteBuffer value = ByteBuffer.wrap(record.value());
                for (int i = 0; i < 200 && i + 16 < value.limit(); i++) if (value.getLong(i) == MAGIC) {
                    long id = value.getLong(i + 8);
                    Sent write = sent.get(id), key = new Sent(write.client, 0, write.key);
                    partitionOf.put(key, p);
                    if (found.put(id, p) != null) bad.merge("twice", 1, Integer::sum);
                    if (last.merge(key, id, Math::max) != id) bad.merge("out of order", 1, Integer::sum);
                }
            }
        }
    });
    Set<Sent> holes = new HashSet<>();
    new TreeMap<>(ends).forEach((id, end) -> {
        Sent write = sent.get(id);
        boolean there = found.containsKey(id);
        if (end.equals("SAVED") && !there) bad.merge("lost", 1, Integer::sum);
        if (!end.equals("SAVED") && !end.equals("UNKNOWN") && there) bad.merge("refused but saved", 1, Integer::sum);
        Integer p = partitionOf.get(new Sent(write.client, 0, write.key));
        if (write.sequence > 0 && p != null) {
            Sent line = new Sent(write.client, write.sequence, p);
            if (!there) holes.add(line); else if (holes.contains(line)) bad.merge("past a sequence's hole", 1, Integer::sum);
        }
    });
    System.out.println(sent.size() + " sent, " + found.size() + " in the log");
    if (!bad.isEmpty()) bug("BUG: " + bad);
}
'''

program.PRELUDE = program.PRELUDE.replace("AsOf.NOW", "null")
here = pathlib.Path.cwd() / "build"
cluster.TARN = pathlib.Path(os.environ.get("NODES", here)) / "tarn"
program.TARN = pathlib.Path(os.environ.get("CLIENTS", here)) / "tarn"
with Plain(servers=1) as tarn:
    command = program.command(SOURCE, tarn.dir, tarn.scratch, "8g")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as java:
        try:
            assert java.stdout.readline() == "ready\n"
            if rate := os.environ.get("MBIT"):
                subprocess.run(f"/usr/sbin/tc qdisc add dev lo root tbf rate {rate}mbit burst 256k latency 50ms", shell=True, check=True)
            kills, end = False, time.time() + int(os.environ.get("SECONDS", 25))
            while os.environ.get("FAULTS") and time.time() < end - 12:
                time.sleep(6)
                victim = random.choice(tarn.nodes(role="log"))
                kills = not kills
                print("kill" if kills else "pause", victim["name"], flush=True)
                tarn.kill([victim]) if kills else tarn.pause([victim])
                time.sleep(random.uniform(2, 9))
                tarn.run("local", "up", "--dir", tarn.dir, check=False) if kills else tarn.resume()
            print(java.communicate(timeout=330)[0])
        finally:
            java.kill()
sys.exit(java.returncode)
