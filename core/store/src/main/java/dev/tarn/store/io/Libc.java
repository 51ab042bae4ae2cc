package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Set;

/** The system calls that Java doesn't offer. Each returns a negative number if it fails, or if the system lacks it. */
@SuppressWarnings("restricted")
public final class Libc {
    public static final int MADV_RANDOM = 1;
    public static final int MADV_WILLNEED = 3;
    public static final int MADV_DONTNEED = 4;
    public static final int MADV_POPULATE_READ = 22;
    public static final int MADV_COLLAPSE = 25;
    public static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final String ARCH = System.getProperty("os.arch");
    private static final boolean ARM = ARCH.equals("aarch64");

    /** The numbers below are those of Linux on these two architectures. */
    static final boolean LINUX = System.getProperty("os.name").equals("Linux") && (ARM || ARCH.equals("amd64"));

    static final int MADV_HUGEPAGE = 14;
    static final int MADV_NOHUGEPAGE = 15;
    static final int MADV_POPULATE_WRITE = 23;

    private static final int MMAP = ARM ? 222 : 9;
    private static final int MUNMAP = ARM ? 215 : 11;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int OPENAT = ARM ? 56 : 257;
    private static final int CLOSE = ARM ? 57 : 3;
    private static final int PREAD = ARM ? 67 : 17;
    private static final int FADVISE = ARM ? 223 : 221;
    private static final int SYNC_FILE_RANGE = ARM ? 84 : 277;
    private static final int IO_SETUP = ARM ? 0 : 206;
    private static final int IO_DESTROY = ARM ? 1 : 207;
    private static final int IO_SUBMIT = ARM ? 2 : 209;
    private static final int IO_GETEVENTS = ARM ? 4 : 208;
    private static final int IOPRIO_SET = ARM ? 30 : 251;
    private static final int IOPRIO_WHO_PROCESS = 1;
    private static final int IOPRIO_LOWEST_BEST_EFFORT = 2 << 13 | 7;
    private static final int FCNTL = ARM ? 25 : 72;
    private static final int VMSPLICE = ARM ? 75 : 278;
    private static final int SPLICE = ARM ? 76 : 275;
    private static final int READ = ARM ? 63 : 0;
    private static final int TIMERFD_CREATE = ARM ? 85 : 283;
    private static final int TIMERFD_SETTIME = ARM ? 86 : 286;
    private static final int CLOCK_MONOTONIC = 1;
    private static final int F_SETPIPE_SZ = 1031;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int AT_FDCWD = -100;
    private static final int O_CLOEXEC = 0x80000;

    /** Spares each read a look at the clock. Only a file's owner may ask for it. */
    private static final int O_NOATIME = 0x40000;

    private static final int O_DIRECT = ARM ? 0x10000 : 0x4000;
    private static final int POSIX_FADV_DONTNEED = 4;

    /** Without the waits, which would take a write error from the sync that must report it. */
    private static final int SYNC_FILE_RANGE_WRITE = 2;

    static final int EINVAL = 22;

    private static final FunctionDescriptor SYSCALL_SIGNATURE = FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle SYSCALL = link("syscall", SYSCALL_SIGNATURE, Linker.Option.firstVariadicArg(1));
    private static final MethodHandle SYSCALL_WITH_ERRNO = link(
            "syscall", SYSCALL_SIGNATURE, Linker.Option.firstVariadicArg(1), Linker.Option.captureCallState("errno"));
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final int ENOSYS = 38;
    /** With EPERM, EACCES and EOPNOTSUPP. */
    private static final Set<Integer> REFUSALS = Set.of(EINVAL, ENOSYS, 1, 13, 95);

    private static final MethodHandle MADVISE =
            link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MALLOC = link("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle PAGE_SIZE = link("getpagesize", FunctionDescriptor.of(JAVA_INT));

    public static final long PAGE_BYTES = pageBytes();

    private Libc() {}

    /** False if the advice was refused. The range must stay mapped during the call. */
    public static boolean advise(long address, long length, int advice) {
        long start = address & -PAGE_BYTES;
        try {
            return (int) MADVISE.invokeExact(start, address + length - start, advice) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    public static int createTimer() {
        return (int) syscall(TIMERFD_CREATE, CLOCK_MONOTONIC, O_CLOEXEC, 0, 0, 0);
    }

    /** Takes a {@code struct itimerspec}, whose memory the caller keeps alive. */
    public static void setTimer(int timer, MemorySegment setting) {
        syscall(TIMERFD_SETTIME, timer, 0, setting.address(), 0, 0);
    }

    /** Blocks until the timer is due, or a signal comes. The caller keeps the count's memory alive. */
    public static void awaitTimer(int timer, MemorySegment count) {
        syscall(READ, timer, count.address(), Long.BYTES, 0, 0);
    }

    /** Zeroed pages that are this process's alone. */
    static long map(long bytes) {
        return syscall(MMAP, 0, bytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0);
    }

    static void unmap(long address, long bytes) {
        syscall(MUNMAP, address, bytes, 0, 0, 0);
    }

    /** Starts to write a range of a file to the disk. That doesn't make it durable. */
    public static void startWriting(Path file, long from, long to) {
        withRange(file, SYNC_FILE_RANGE, from, to, SYNC_FILE_RANGE_WRITE);
    }

    /** Frees a range's pages in the page cache, but for those that are mapped or not yet on the disk. */
    public static void dropPages(Path file, long from, long to) {
        withRange(file, FADVISE, from, to, POSIX_FADV_DONTNEED);
    }

    private static void withRange(Path file, int call, long from, long to, int flags) {
        int descriptor = to > from ? open(file, 0) : -1;
        if (descriptor >= 0) {
            syscall(call, descriptor, from, to - from, flags, 0);
            close(descriptor);
        }
    }

    /** A failure gives its errno, negated. */
    static int openForReads(Path file, boolean direct) {
        int flags = direct ? O_DIRECT : 0;
        int descriptor = open(file, flags | O_NOATIME);
        return descriptor >= 0 ? descriptor : open(file, flags);
    }

    private static int open(Path file, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            long name = arena.allocateFrom(file.toString()).address();
            return (int) syscallWithErrno(OPENAT, AT_FDCWD, name, flags | O_CLOEXEC, 0);
        }
    }

    public static void close(int descriptor) {
        syscall(CLOSE, descriptor, 0, 0, 0, 0);
    }

    /** A failure gives its errno, negated. */
    static long pread(int descriptor, MemorySegment target, long position) {
        return syscallWithErrno(PREAD, descriptor, target.address(), target.byteSize(), position);
    }

    static long ioSetup(int events, MemorySegment context) {
        return syscall(IO_SETUP, events, context.address(), 0, 0, 0);
    }

    static long ioSubmit(long context, int count, long pointers) {
        return syscall(IO_SUBMIT, context, count, pointers, 0, 0);
    }

    static void ioDestroy(long context) {
        syscall(IO_DESTROY, context, 0, 0, 0, 0);
    }

    static long ioGetEvents(long context, int awaited, int most, MemorySegment events) {
        return syscall(IO_GETEVENTS, context, awaited, most, events.address(), 0);
    }

    /** A thread of the idle policy would also use the disk only while that is idle, which beside steady reads is never. */
    public static void keepShareOfDisk(int thread) {
        syscall(IOPRIO_SET, IOPRIO_WHO_PROCESS, thread, IOPRIO_LOWEST_BEST_EFFORT, 0, 0);
    }

    public static void setPipeBytes(int pipe, int bytes) {
        syscall(FCNTL, pipe, F_SETPIPE_SZ, bytes, 0, 0);
    }

    /** Puts the memory that one iovec names into a pipe, by reference. */
    public static long vmsplice(int pipe, MemorySegment vector) {
        return syscall(VMSPLICE, pipe, vector.address(), 1, SPLICE_F_NONBLOCK, 0);
    }

    public static long splice(int pipe, int target, long bytes) {
        return syscall(SPLICE, pipe, 0, target, 0, bytes, SPLICE_F_NONBLOCK);
    }

    private static long syscall(long number, long a, long b, long c, long d, long e) {
        return syscall(number, a, b, c, d, e, 0);
    }

    private static long syscall(long number, long a, long b, long c, long d, long e, long f) {
        try {
            return LINUX ? (long) SYSCALL.invokeExact(number, a, b, c, d, e, f) : -1;
        } catch (Throwable thrown) {
            throw new IllegalStateException("System call " + number + " failed", thrown);
        }
    }

    /** Whether a failure with this errno will recur, unlike one for lack of memory or descriptors, or of the disk. */
    static boolean isRefusal(long errno) {
        return REFUSALS.contains((int) errno);
    }

    private static long syscallWithErrno(long number, long a, long b, long c, long d) {
        if (!LINUX) {
            return -ENOSYS;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            long result = (long) SYSCALL_WITH_ERRNO.invokeExact(state, number, a, b, c, d, 0L, 0L);
            return result >= 0 ? result : -state.get(JAVA_INT, ERRNO_OFFSET);
        } catch (Throwable thrown) {
            throw new IllegalStateException("System call " + number + " failed", thrown);
        }
    }

    static long malloc(long bytes) {
        try {
            return (long) MALLOC.invokeExact(bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("malloc failed", e);
        }
    }

    static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed", e);
        }
    }

    private static long pageBytes() {
        try {
            return (int) PAGE_SIZE.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException("getpagesize failed", e);
        }
    }

    private static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
