package dev.tarn.broker.kafka;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.utils.internals.Exit;
import org.slf4j.LoggerFactory;

/**
 * Starts this process's program again in its place, under the same process id. Kafka can't be stopped cleanly once a write
 * has failed. To the disk and the other nodes this is just a crash and a start. Any thread may call.
 */
@SuppressWarnings("restricted")
public final class Restart {
    private static final long CLOSE_RANGE = 436;
    private static final long CLOSE_RANGE_CLOEXEC = 4;
    private static final long FIRST_OWN_DESCRIPTOR = 3;

    private static volatile BooleanSupplier diskIsFull = () -> false;

    private Restart() {}

    /** From now on, Kafka's fatal errors go to {@link #ifDiskIsFull}. */
    public static void watchDisk(BooleanSupplier isFull) {
        diskIsFull = isFull;
        Exit.setHaltProcedure((status, _) -> ifDiskIsFull(status));
    }

    /** After a fatal error. A start waits for room, but any other cause needs an operator, so the process then ends. */
    public static void ifDiskIsFull(int status) {
        if (diskIsFull.getAsBoolean()) {
            now("its disk is full");
        }
        Runtime.getRuntime().halt(status);
    }

    /** It never returns. Before Linux 5.11 and on other systems, the process just ends. */
    public static synchronized void now(String reason) {
        try {
            LoggerFactory.getLogger(Restart.class).error("The node starts again, since {}", reason);
            replaceProcess();
        } catch (Throwable failure) {
            LoggerFactory.getLogger(Restart.class).error("It can't, and so ends: {}", failure.toString());
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void replaceProcess() throws Throwable {
        Arena arena = Arena.global();
        MemorySegment arguments = strings(arena, "cmdline");
        MemorySegment environment = strings(arena, "environ");
        MemorySegment program = arena.allocateFrom(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        MethodHandle syscall = link(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        MethodHandle execve = link("execve", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
        // Java leaves its files and sockets open across an exec, and the new start needs their locks and ports.
        if ((long) syscall.invokeExact(CLOSE_RANGE, FIRST_OWN_DESCRIPTOR, (long) Integer.MAX_VALUE, CLOSE_RANGE_CLOEXEC)
                != 0) {
            throw new IOException("close_range failed");
        }
        throw new IOException("execve returned " + (int) execve.invokeExact(program, arguments, environment));
    }

    /** Pointers to the strings of one of this process's files, and then a null. */
    private static MemorySegment strings(Arena arena, String file) throws IOException {
        byte[] bytes = Files.readAllBytes(Path.of("/proc/self", file));
        MemorySegment text = arena.allocateFrom(JAVA_BYTE, bytes);
        MemorySegment pointers = arena.allocate(ADDRESS, bytes.length + 1L);
        for (int at = 0, count = 0; at < bytes.length; at++) {
            if (at == 0 || bytes[at - 1] == 0) {
                pointers.setAtIndex(ADDRESS, count++, text.asSlice(at));
            }
        }
        return pointers;
    }

    private static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
