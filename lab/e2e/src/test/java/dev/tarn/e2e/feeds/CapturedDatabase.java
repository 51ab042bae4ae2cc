package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real PostgreSQL, and Debezium's connector in Kafka Connect. It sends the changes of table T to the topic db.public.T. */
final class CapturedDatabase implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final String CONVERTER = "org.apache.kafka.connect.json.JsonConverter";
    /** PostgreSQL doesn't run as root. */
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path programs;
    private final Path dir = Files.createTempDirectory(Path.of("/tmp"), "tarn-postgresql");
    private final List<Process> processes = new ArrayList<>();
    private final int port;

    CapturedDatabase(Path programs) throws IOException {
        this.programs = programs;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
    }

    void start() throws IOException {
        if (IS_ROOT) {
            Files.setOwner(
                    dir, dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        succeed(server("initdb", "-U", "postgres", "-A", "trust", "--no-sync", "-E", "UTF8"), "");
        spawn(
                "postgres",
                server(
                        "postgres",
                        "--port=" + port,
                        "--listen_addresses=127.0.0.1",
                        "--unix_socket_directories=",
                        "--wal_level=logical",
                        "--fsync=off"));
        await().atMost(PATIENCE)
                .until(() -> CommandRunner.run(psql(), "select 1").exitCode() == 0);
    }

    /** @param settings of the connector, beyond those that say where the database is */
    void capture(Path jars, String brokers, List<String> settings) throws IOException {
        Path worker = Files.write(
                dir.resolve("worker.properties"),
                List.of(
                        "bootstrap.servers=" + brokers,
                        "key.converter=" + CONVERTER,
                        "value.converter=" + CONVERTER,
                        "listeners=http://127.0.0.1:0",
                        "offset.storage.file.filename=" + dir.resolve("offsets"),
                        "plugin.discovery=service_load"));
        Stream<String> place = Stream.of(
                "name=db",
                "connector.class=io.debezium.connector.postgresql.PostgresConnector",
                "plugin.name=pgoutput",
                "database.hostname=127.0.0.1",
                "database.port=" + port,
                "database.user=postgres",
                "database.password=",
                "database.dbname=postgres",
                "topic.prefix=db",
                "key.converter=" + CONVERTER,
                "value.converter=" + CONVERTER);
        Path connector = Files.write(
                dir.resolve("connector.properties"),
                Stream.concat(place, settings.stream()).toList());
        Process connect = spawn(
                "connect",
                new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx400m",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-cp",
                        jars + "/*",
                        "org.apache.kafka.connect.cli.ConnectStandalone",
                        worker.toString(),
                        connector.toString()));
        Path log = dir.resolve("connect.log");
        await().atMost(PATIENCE)
                .until(() -> !connect.isAlive() || Files.readString(log).contains("Processing messages"));
        assertThat(log).content().contains("Processing messages");
    }

    String sql(String statements) {
        return succeed(psql(), statements);
    }

    private ProcessBuilder psql() {
        return new ProcessBuilder(
                programs.resolve("psql").toString(),
                "-h",
                "127.0.0.1",
                "-p",
                "" + port,
                "-U",
                "postgres",
                "-XqAt",
                "-vON_ERROR_STOP=1");
    }

    private ProcessBuilder server(String program, String... arguments) {
        List<String> command = new ArrayList<>();
        if (IS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"));
        }
        command.addAll(List.of(
                programs.resolve(program).toString(), "-D", dir.resolve("data").toString()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command).directory(dir.toFile());
    }

    private Process spawn(String name, ProcessBuilder command) throws IOException {
        processes.add(command.redirectErrorStream(true)
                .redirectOutput(dir.resolve(name + ".log").toFile())
                .start());
        return processes.getLast();
    }

    private static String succeed(ProcessBuilder command, String input) {
        CommandResult result = CommandRunner.run(command, input);
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result.stdout();
    }

    @Override
    public void close() throws IOException {
        for (Process process : processes.reversed()) {
            List<ProcessHandle> children = process.descendants().toList();
            process.destroyForcibly().onExit().join();
            children.forEach(ProcessHandle::destroyForcibly);
        }
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE));
    }
}
