package dev.tarn.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * Keeps bulk copies from pushing out the pages that reads need. Linux takes a page that was written and then read for
 * a hot one. So once free memory is short, a copy gives its pages back as it goes. Until then it keeps them, as they
 * cost nothing and may soon be read.
 */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int RESERVE_SHARE = 16;
    private static final long LEAST_RESERVE_BYTES = 64 << 20;
    /** The kernel drops a huge page only if the range covers all of it. */
    private static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    /** It knows a container's limit. */
    private static final OperatingSystemMXBean MEMORY =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private PageCache() {}

    /** For a range that a copy is done with. */
    static void passed(Path file, long from, long to) {
        long reserveBytes = Math.max(LEAST_RESERVE_BYTES, MEMORY.getTotalMemorySize() / RESERVE_SHARE);
        if (LINUX && to > from && MEMORY.getFreeMemorySize() < reserveBytes) {
            drop(file, from, to);
        }
    }

    /** Pages that reads have mapped stay, and so do those not yet on disk. It is only a hint, so it never fails. */
    static void drop(Path file, long from, long to) {
        long start = from & -HUGE_PAGE_BYTES;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor >= 0) {
                int _ = (int) Calls.ADVISE.invokeExact(descriptor, start, to - start, POSIX_FADV_DONTNEED);
                int _ = (int) Calls.CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("posix_fadvise failed", e);
        }
    }

    /** Linked at their first use, as other systems lack one. The JDK doesn't give out a channel's own descriptor. */
    private static final class Calls {
        static final MethodHandle OPEN = Mapping.libc("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle ADVISE = Mapping.libc(
                "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = Mapping.libc("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }
}
