"""Adds commands, schemas and files to the harness for small Java programs. Run scripts from a checkout's root."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/readers"]
import program

HELPERS = r'''
static String tarn(Object... words) {
    try {
        List<String> all = new ArrayList<>(List.of("./tarn"));
        for (Object word : words) all.add("" + word);
        ProcessBuilder command = new ProcessBuilder(all).redirectErrorStream(true);
        command.environment().put("TARN_CLUSTER", CLUSTER.toString());
        Process process = command.start();
        String said = text(process.getInputStream().readAllBytes());
        if (process.waitFor() != 0) throw new IllegalStateException(all + ": " + said);
        return said;
    } catch (IOException | InterruptedException e) { throw new RuntimeException(e); }
}
/** Single quotes stand for double ones. */
static Path file(String name, String content) {
    try { return Files.writeString(SCRATCH.resolve(name), content.replace('\'', '"')); } catch (IOException e) { throw new RuntimeException(e); }
}
static String record(String fields) { return ("{'type':'record','name':'R','fields':[{'name':'id','type':'string'}," + fields + "]}").replace('\'', '"'); }
static org.apache.avro.Schema schema(String fields) { return new org.apache.avro.Schema.Parser().parse(record(fields)); }
static void create(String name, String fields, Object... options) {
    tarn(Stream.concat(Stream.of("dataset", "create", name, "--key", "id", "--schema", file(name + ".avsc", record(fields))), Stream.of(options)).toArray());
}
static Path rows(String name, int count, IntFunction<String> fields) {
    return file(name + ".jsonl", IntStream.range(0, count).mapToObj(i -> "{'id':'k" + i + "'," + fields.apply(i) + "}\n").collect(Collectors.joining()));
}
static List<String> keys(int count) { return IntStream.range(0, count).mapToObj(i -> "k" + i).toList(); }
static EmbeddedReader open(TarnClient client, String name) { return EmbeddedReader.open(client, EmbeddedOptions.of(name, SCRATCH.resolve("copy-" + name)), Duration.ofSeconds(90)); }
static void say(Object line) { System.out.println(line); }
'''


def check(source, **how):
    program.check(HELPERS + source, **how)
