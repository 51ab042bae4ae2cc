package dev.tarn.server.read;

import dev.tarn.store.io.DiskReader;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.util.Optional;

/** Lets a network thread wait for its reads from the disk as it does for its sockets. */
final class DiskEvents implements EpollIoHandle {
    private static final FastThreadLocal<Optional<DiskEvents>> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Optional<DiskEvents> initialValue() {
            return ThreadExecutorMap.currentExecutor() instanceof IoEventLoop loop
                            && loop.isCompatible(DiskEvents.class)
                    ? Optional.of(new DiskEvents().joining(loop))
                    : Optional.empty();
        }

        @Override
        protected void onRemoval(Optional<DiskEvents> events) throws IOException {
            if (events.isPresent()) {
                events.get().close();
                events.get().signal.close();
            }
        }
    };

    private final FileDescriptor signal = Native.newEventFd();
    private Optional<DiskReader.OwnReads> reads = Optional.empty();

    private DiskEvents() {}

    /** Does nothing on any other thread, or the second time. */
    static void watchOnThisThread() {
        OF_THREAD.get();
    }

    private DiskEvents joining(IoEventLoop loop) {
        Future<IoRegistration> joined = loop.register(this);
        joined.addListener(_ -> {
            if (joined.isSuccess()) {
                // By edge, so that the signal's count need never be read.
                joined.getNow().submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
                reads = DiskReader.shared().takeOwnReads(signal.intValue());
            }
        });
        return this;
    }

    @Override
    public FileDescriptor fd() {
        return signal;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        reads.ifPresent(DiskReader.OwnReads::endArrived);
    }

    @Override
    public void close() {
        reads.ifPresent(DiskReader.OwnReads::close);
        reads = Optional.empty();
    }
}
