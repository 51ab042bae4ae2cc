package dev.tarn.server.send;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tarn.store.io.Libc;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands memory to a socket by reference, through a pipe. The kernel then allocates no pages for it and copies nothing,
 * and it may read that memory until the peer has received it. For one thread.
 */
final class SplicePipe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SplicePipe.class);
    private static final AtomicBoolean WARNED = new AtomicBoolean();
    private static final int PIPE_BYTES = 1 << 20;

    private final FileDescriptor[] ends;
    private final FileDescriptor discard;
    private final MemorySegment vector = Arena.ofAuto().allocate(JAVA_LONG, 2);

    private SplicePipe(FileDescriptor discard) throws IOException {
        this.discard = discard;
        try {
            ends = FileDescriptor.pipe();
        } catch (IOException e) {
            discard.close();
            throw e;
        }
        Libc.setPipeBytes(ends[1].intValue(), PIPE_BYTES);
    }

    /** Null if the process is out of descriptors, or in a sandbox that forbids the calls. */
    static @Nullable SplicePipe openIfAllowed() {
        try {
            SplicePipe pipe = new SplicePipe(FileDescriptor.from("/dev/null"));
            if (pipe.send(pipe.discard, pipe.vector) > 0) {
                return pipe;
            }
            pipe.close();
            warn("the system refuses vmsplice or splice");
        } catch (IOException e) {
            warn(e.toString());
        }
        return null;
    }

    private static void warn(String cause) {
        if (WARNED.compareAndSet(false, true)) {
            LOG.warn("Large replies are copied to their sockets, which takes more CPU than splicing them: {}", cause);
        }
    }

    /** Returns how many bytes the target took at once. An error is left for its next write to find. */
    long send(FileDescriptor target, MemorySegment bytes) {
        long sent = 0;
        while (sent < bytes.byteSize() && isOpen()) {
            vector.setAtIndex(JAVA_LONG, 0, bytes.address() + sent);
            vector.setAtIndex(JAVA_LONG, 1, bytes.byteSize() - sent);
            long queued = Libc.vmsplice(ends[1].intValue(), vector);
            if (queued <= 0) {
                break;
            }
            long taken = Math.max(0, Libc.splice(ends[0].intValue(), target.intValue(), queued));
            sent += taken;
            if (taken < queued) {
                empty(queued - taken);
                break;
            }
        }
        return sent;
    }

    /** What stayed would go to the next socket. */
    private void empty(long bytes) {
        if (Libc.splice(ends[0].intValue(), discard.intValue(), bytes) != bytes) {
            warn("a pipe could not be emptied");
            close();
        }
    }

    boolean isOpen() {
        return discard.isOpen();
    }

    @Override
    public void close() {
        for (FileDescriptor descriptor : new FileDescriptor[] {ends[0], ends[1], discard}) {
            try {
                descriptor.close();
            } catch (IOException _) {
                // Linux frees the descriptor all the same.
            }
        }
    }
}
