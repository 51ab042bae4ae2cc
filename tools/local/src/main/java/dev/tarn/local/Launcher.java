package dev.tarn.local;

import dev.tarn.protocol.config.Role;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Starts nodes through the {@code tarn} script, which chooses their JVM flags.
 *
 * @param large whether servers share processes. Such a cluster is lean too, or its compilers would fill the machine
 * @param lean whether the nodes give up peak speed for a quick start and little memory, on any machine
 * @param tied whether the nodes exit when this process does
 * @param pinning goes before the command
 */
record Launcher(int processes, boolean large, boolean lean, boolean tied, List<String> pinning) {
    private static final int CROWDED_NODES_PER_CORE = 3;
    /** A server sizes its threads and buffers by the cores that it sees, and hundreds can't each have the whole machine. */
    private static final String SHARED_MACHINE = "-XX:ActiveProcessorCount=1";

    private static final int PROCESS_HEAP_MIB = 512;
    private static final int SERVER_HEAP_MIB = 40;

    /** Left alone, it would grow to a third of the heap, and fill that with garbage. */
    private static final int PROCESS_YOUNG_MIB = 64;

    private static final int SERVER_YOUNG_MIB = 10;

    Process launch(List<String> arguments, int nodes, NodeOptions options, Path logFile) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(options.ownSession() ? Installation.detacher() : "nohup");
        command.addAll(pinning);
        command.addAll(options.wrapper());
        command.add(Installation.launcher().toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logFile.toFile().getParentFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        if (large && arguments.get(0).equals(Role.SERVER.toString())) {
            String share = "%s -Xmx%sm -Xmn%sm"
                    .formatted(
                            SHARED_MACHINE,
                            PROCESS_HEAP_MIB + nodes * SERVER_HEAP_MIB,
                            PROCESS_YOUNG_MIB + nodes * SERVER_YOUNG_MIB);

            builder.environment().merge("TARN_JAVA_OPTS", share, (users, ours) -> ours + " " + users);
        }
        setEnvironment(builder.environment(), options);
        return builder.start();
    }

    private void setEnvironment(Map<String, String> environment, NodeOptions options) {
        environment.merge("TARN_JAVA_OPTS", String.join(" ", options.jvmFlags()), (ours, added) -> ours + " " + added);
        environment.put("TARN_NODES_HERE", String.valueOf(processes));
        if (lean
                || large
                || processes > CROWDED_NODES_PER_CORE * Runtime.getRuntime().availableProcessors()) {
            environment.putIfAbsent("TARN_CROWDED", "1");
        }
        if (tied) {
            environment.put(
                    LocalCluster.OWNER_VARIABLE,
                    String.valueOf(ProcessHandle.current().pid()));
        }
    }
}
