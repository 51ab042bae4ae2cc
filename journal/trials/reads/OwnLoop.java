import static java.lang.foreign.ValueLayout.*;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import io.netty.buffer.*;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;

/**
 * The least that a loop of our own could cost: epoll, one read, the real read service, and one write from one buffer. It has
 * no TLS, calls, limits, partial frames, lending, or reads that are set aside, and it blocks on a full socket.
 */
final class OwnLoop implements GetService.Exchange {
    static final MethodHandle SYSCALL = Linker.nativeLinker().downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    final MemorySegment scratch = Arena.global().allocate(64), events = Arena.global().allocate(12 * 256);
    final ByteBuf in = ByteBufAllocator.DEFAULT.directBuffer(1 << 20), out = ByteBufAllocator.DEFAULT.directBuffer(4 << 20);
    final long inAt = MemorySegment.ofBuffer(in.nioBuffer(0, 1)).address(), outAt = MemorySegment.ofBuffer(out.nioBuffer(0, 1)).address();
    final int[] ids = new int[1024];
    final GetService gets;
    final long epoll = sys(291, 0, 0, 0, 0, 0), listener = sys(41, 2, 1, 0, 0, 0);
    int asked, answered, start, fd;

    OwnLoop(GetService gets, int port) {
        this.gets = gets;
        option(1, 2, new byte[] {1, 0, 0, 0});
        option(6, 1, new byte[] {1, 0, 0, 0});
        option(6, 13, "cubic".getBytes());
        sys(49, listener, put(new byte[] {2, 0, (byte) (port >> 8), (byte) port, 127, 0, 0, 1}), 16, 0, 0);
        sys(50, listener, 4096, 0, 0, 0);
        watch(listener);
        new Thread(() -> { while (true) turn(); }, "tarn-listener").start();
    }

    static long sys(long number, long a, long b, long c, long d, long e) {
        try { return (long) SYSCALL.invokeExact(number, a, b, c, d, e, 0L); } catch (Throwable t) { throw new Error(t); }
    }

    long put(byte[] bytes) { return scratch.copyFrom(MemorySegment.ofArray(bytes)).address(); }

    void option(int level, int name, byte[] value) { sys(54, listener, level, name, put(value), value.length); }

    void watch(long socket) {
        scratch.set(JAVA_INT, 0, 1);
        scratch.set(JAVA_INT, 4, (int) socket);
        sys(233, epoll, 1, socket, scratch.address(), 0);
    }

    void turn() {
        for (long i = 0, ready = sys(232, epoll, events.address(), 256, -1, 0); i < ready; i++) {
            fd = events.get(JAVA_INT, 12 * i + 4);
            if (fd == listener) { watch(sys(43, listener, 0, 0, 0, 0)); continue; }
            int got = (int) sys(45, fd, inAt, 1 << 20, 0, 0);
            if (got <= 0) { sys(3, fd, 0, 0, 0, 0); continue; }
            for (int at = 0, length; at < got; at += 9 + length) {
                length = in.getInt(at);
                if (in.getByte(at + 4) == 3) {
                    ids[asked++ & 1023] = in.getInt(at + 5);
                    gets.serve(in.setIndex(at + 9, at + 9 + length), this);
                }
            }
            gets.flush();
            send();
        }
    }

    void send() {
        if (out.writerIndex() > 0) sys(44, fd, outAt, out.writerIndex(), 0x4000, 0);
        out.clear();
    }

    public ByteBuf allocate(int bytes) {
        start = out.writerIndex();
        return out.writeInt(0).writeByte(3).writeInt(ids[answered++ & 1023]);
    }

    public void reply(ByteBuf frame) {
        out.setInt(start, out.writerIndex() - start - 9);
        if (out.writerIndex() > 1 << 20) send();
    }

    public void fail(TarnException failure) { out.writeInt(0).writeByte(2).writeInt(ids[answered++ & 1023]); }
}
