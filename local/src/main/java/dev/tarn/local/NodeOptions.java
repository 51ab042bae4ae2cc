package dev.tarn.local;

import java.util.ArrayList;
import java.util.List;

/**
 * How one node's process differs from the usual.
 *
 * @param jvmFlags come after the launcher's own, and so override them
 * @param wrapper a command that must exec the node, such as {@code taskset} or {@code ip netns exec}
 */
public record NodeOptions(List<String> jvmFlags, List<String> wrapper) {
    public static final NodeOptions DEFAULT = new NodeOptions(List.of(), List.of());

    public NodeOptions withJvmFlags(String... flags) {
        return new NodeOptions(concat(jvmFlags, flags), wrapper);
    }

    /** Pins the process to a list of CPUs such as {@code 0,4-5}. Linux only. */
    public NodeOptions pinnedTo(String cpus) {
        return new NodeOptions(jvmFlags, concat(wrapper, "taskset", "-c", cpus));
    }

    private static List<String> concat(List<String> first, String... more) {
        List<String> all = new ArrayList<>(first);
        all.addAll(List.of(more));
        return List.copyOf(all);
    }
}
