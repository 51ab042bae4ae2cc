"""An erasure is reported as purged while a running embedded reader, which reports no trouble, keeps the row in its files (promises 119 and 94).
The reader may use 1.5 times the dataset's size. CONTROL=1 allows it 4 times."""
from readers_kit import check

check(r'''
static List<Path> filesWith(Path folder, String wanted) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : Files.walk(folder).filter(Files::isRegularFile).toList())
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(wanted)) found.add(folder.relativize(file));
    return found;
}
void run() throws Exception {
    Random random = new Random(1);
    create(NAME, "{'name':'s','type':'string'}", "--partitions", 2, "--purge-within", "20s");
    tarn("push", NAME, rows("rows", 20000, i -> "'s':'" + (i < 10 ? "SECRET" : "") + random.ints(100).mapToObj(Integer::toHexString).collect(Collectors.joining()) + "'"));
    TarnClient client = connect("east");
    Path folder = SCRATCH.resolve("copy");
    EmbeddedReader reader = EmbeddedReader.open(client, EmbeddedOptions.of(NAME, folder).withMaxDiskBytes(CONTROL ? 68_000_000 : 25_000_000), Duration.ofSeconds(90));
    if (filesWith(folder, "SECRET").isEmpty()) end(2, "the rows can't be seen in the files");
    long erasure = await(client.admin().erasures(NAME).erase(keys(10), new Session()));
    for (int waited = 0; !await(client.admin().erasures(NAME).status(erasure)).purged(); sleep(1000))
        if (++waited > 150) end(CONTROL ? 2 : 0, "the erasure is not called purged: " + await(client.admin().erasures(NAME).status(erasure)));
    sleep(90_000);
    List<Path> found = filesWith(folder, "SECRET");
    if (!found.isEmpty()) bug("90 s after the erasure was purged, its rows are in " + found + ". " + reader.status());
}
''')
