package dev.tarn.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The jars for applications, in processes of their own, against a secure cluster. */
class ReaderJarIT {
    private static final String JAR = System.getProperty("tarn.jar");
    private static final Path LIB = Path.of(System.getProperty("tarn.home"), "lib");
    private static final String DEPENDENCIES = "(avro|jackson-(core|databind|annotations)|slf4j-api|zstd-jni)-[0-9].*";

    @ParameterizedTest
    @ValueSource(strings = {"reader", "java-jar", "push-jar", "embedded-jar"})
    void itHasNoClassOrLibraryThatAnApplicationCouldHaveToo(String module) throws IOException {
        try (ZipFile jar = new ZipFile(jarOf(module))) {
            assertThat(jar.stream().filter(entry -> !entry.isDirectory()).map(ZipEntry::getName))
                    .filteredOn(name -> name.matches(".*\\.(class|so|jnilib|dll)|META-INF/services/.*"))
                    .isNotEmpty()
                    .allMatch(name -> name.matches("(META-INF/(services/|native/(lib)?))?dev.tarn.*"));
        }
    }

    @Test
    void theyUseNothingThatTheOldestSharedLibrariesLack() throws IOException {
        assertThat(new MissingMembers(besideOldest("java-jar", "push-jar", "embedded-jar")).find())
                .isEmpty();
    }

    @Test
    void aServiceReadsWithSevenJarsAloneOrBesideItsOwnNettyKafkaAndProtobuf(@TempDir Path dir) throws IOException {
        Path rows = Files.write(
                dir.resolve("people.jsonl"),
                IntStream.range(0, 500)
                        .mapToObj(id -> "{\"id\":%d,\"age\":%d,\"bio\":\"%s\"}".formatted(id, id, "word ".repeat(100)))
                        .toList());
        try (TestCluster cluster = TestCluster.createSecure(1)) {
            cluster.tarn("local", "up", "--dir", cluster.file().getParent().toString());
            cluster.tarn("dataset", "create", "people", "--key", "id");
            cluster.tarn("push", "people", rows.toString(), "--compress");

            List<String> alone = classPath(DEPENDENCIES);
            assertThat(alone).hasSize(7);
            assertReads(alone, cluster.file().toString());
            assertReads(
                    classPath(DEPENDENCIES + "|(netty|kafka-clients|protobuf|guava)-.*"),
                    cluster.file().toString(),
                    "with its own Netty");
            assertReads(besideOldest("reader"), cluster.file().toString());

            CommandResult writer = run(
                    besideOldest("java-jar", "push-jar", "embedded-jar"),
                    "Writer.java",
                    cluster.file().toString(),
                    dir.toString());
            assertThat(writer.stdout())
                    .as(writer.stderr())
                    .contains("own Kafka 3.9.1", "resolver true", "pushed 2", "read 600", "embedded 600");
            assertThat(writer.stderr()).doesNotContain("slow to find a log node");
        }
    }

    private static List<String> classPath(String others) throws IOException {
        try (Stream<Path> jars = Files.list(LIB)) {
            return Stream.concat(
                            jars.filter(jar -> jar.getFileName().toString().matches(others))
                                    .map(Path::toString),
                            Stream.of(JAR))
                    .toList();
        }
    }

    private static List<String> besideOldest(String... modules) throws IOException {
        try (Stream<Path> oldest = Files.list(Path.of("target/oldest"))) {
            return Stream.concat(oldest.map(Path::toString), Stream.of(modules).map(ReaderJarIT::jarOf))
                    .toList();
        }
    }

    private static String jarOf(String module) {
        String artifact = module.replace("-jar", "").replace("java", "client");
        return "../" + module + "/target/"
                + Path.of(JAR).getFileName().toString().replace("reader", artifact);
    }

    private static CommandResult run(List<String> classPath, String program, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                String.join(File.pathSeparator, classPath),
                "src/test/resources/" + program));
        command.addAll(List.of(arguments));
        return CommandRunner.run(new ProcessBuilder(command), "");
    }

    private static void assertReads(List<String> classPath, String... arguments) {
        CommandResult result = run(classPath, "Service.java", arguments);
        boolean epoll = System.getProperty("os.name").equals("Linux")
                && System.getProperty("os.arch").equals("amd64");
        assertThat(result.stdout())
                .as(result.stderr())
                .contains("read 500 null", "select {\"age\": 8}", "keys true", "native " + epoll + " true")
                .contains("can only read. To write, depend on tarn-client");
    }
}
