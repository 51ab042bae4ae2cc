package dev.tarn.net;

import io.netty.channel.unix.FileDescriptor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Memory that sockets can send from without a copy. Any event loop may ask it. */
@FunctionalInterface
public interface Lender {
    Lender NONE = bytes -> null;

    /** At least so many bytes, or null if they must be copied. The same thread has to send them. */
    @Nullable
    Loan lend(int bytes);

    interface Loan {
        ByteBuffer memory();

        /** Offers the memory's first bytes to a socket, once, and returns how many it took. */
        int send(FileDescriptor socket, int bytes);

        /** Once the peer has received what was sent. */
        void end();

        /** Ends it although the kernel may still read the memory. */
        void abandon();
    }
}
