"""A busy embedded reader's get gives an older value than its scan has just given to a listener in `onSwap` (promise 41, and clients/embedded.md).
CONTROL=1 compares the get with the rows of `onChanges` instead."""
from readers_kit import check

check(r'''
void run() throws Exception {
    create(NAME, "{'name':'n','type':'long'}", "--partitions", 4);
    tarn("push", NAME, rows("rows", 40, i -> "'n':0"));
    TarnClient client = connect("east");
    EmbeddedReader reader = open(client, NAME);
    Thread.ofPlatform().start(() -> {
        for (long n = 1; ; n++, sleep(20)) {
            Map<String, Long> row = Map.of("n", n);
            client.records(NAME).writeAsync(keys(40).stream().map(key -> RecordWrite.put(key, row)).toList());
        }
    });
    Thread.ofPlatform().start(() -> { for (;; sleep(10)) reader.records().getAll(keys(40)); });
    sleep(6000);
    List<String> older = new CopyOnWriteArrayList<>();
    AtomicInteger compared = new AtomicInteger();
    Consumer<Row> compare = row -> {
        long told = (Long) row.record().get("n"), read = (Long) reader.records().get(row.key().asText()).value().get("n");
        if (told > 0) compared.incrementAndGet();
        if (read < told) older.add(row.key() + " came as " + told + ", and then read as " + read);
    };
    reader.listen(new ChangeListener() {
        public void onSwap(long version) { if (!CONTROL) reader.scan(compare.andThen(row -> sleep(50))); }
        public void onChanges(List<Row> rows) { if (CONTROL) rows.forEach(compare); }
    });
    sleep(6000);
    if (compared.get() < 40 || reader.status().forwardedReads() > 0) end(2, "could not set up: " + compared + " rows, " + reader.status());
    if (!older.isEmpty()) bug(older.size() + " of " + compared + " gets were older than the scan. " + older.getFirst());
}
''')
