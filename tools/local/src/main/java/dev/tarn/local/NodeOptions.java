package dev.tarn.local;

import java.util.ArrayList;
import java.util.List;

/**
 * How one node's process differs from the usual.
 *
 * @param jvmFlags come after the launcher's own, and so override them
 * @param wrapper a command that must exec the node, such as {@code taskset} or {@code ip netns exec}
 * @param ownSession false for nodes that share a core, since Linux weighs threads' priorities only within a session
 */
public record NodeOptions(List<String> jvmFlags, List<String> wrapper, boolean ownSession) {
    public static final NodeOptions DEFAULT = new NodeOptions(List.of(), List.of());

    public NodeOptions(List<String> jvmFlags, List<String> wrapper) {
        this(jvmFlags, wrapper, true);
    }

    /** Pins the process to a list of CPUs such as {@code 0,4-5}. Linux only. */
    public NodeOptions pinnedTo(String cpus) {
        List<String> pinned = new ArrayList<>(wrapper);
        pinned.addAll(List.of("taskset", "-c", cpus));
        return new NodeOptions(jvmFlags, List.copyOf(pinned), ownSession);
    }
}
