package dev.tarn.log;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.security.Principal;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLProtocolException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.network.PlaintextTransportLayer;

/**
 * Passes a connection of the log through its TLS engine, which owns all of TLS. Kafka's own transport makes a system call for each
 * record of 16 KB and for each small piece of a message, and copies every byte through the heap. This class gathers the pieces, and
 * moves several records at a time through buffers that all of a selector's connections share. A connection holds memory only for the
 * bytes that its socket or its reader has yet to take. See journal/cheap-tls.md.
 *
 * <p>Written bytes stay in the shared buffers until {@link #flush}, so no other connection may be used in between. For one thread.
 */
final class TlsTransport extends PlaintextTransportLayer {
    private static final int RECORD_BYTES = 16 << 10;
    /** For a whole record, sealed or not, as either engine asks. */
    private static final int RECORD_ROOM = 17 << 10;
    /** Of one write. A caller that stops reading keeps this much on a log node's heap. */
    private static final int RECORDS_OUT = 4;

    private static final int RECORDS_IN = 16;
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    /** What one selector's connections share. */
    static final class Scratch {
        private final ByteBuffer gathered = ByteBuffer.allocateDirect(RECORDS_OUT * RECORD_BYTES);
        private final ByteBuffer sealed = ByteBuffer.allocateDirect(RECORDS_OUT * RECORD_ROOM);
        private final ByteBuffer received = ByteBuffer.allocateDirect(RECORDS_IN * RECORD_ROOM);
        private final ByteBuffer opened = ByteBuffer.allocateDirect(RECORD_ROOM);
    }

    private final SSLEngine engine;
    private final Scratch scratch;

    private ByteBuffer unsent = NOTHING;
    private ByteBuffer unopened = NOTHING;
    private ByteBuffer unread = NOTHING;
    /** Whether {@link #unopened} is known to be less than a record. */
    private boolean awaitsBytes = true;

    private boolean begun;
    private boolean established;
    /** Established, and the handshake's last records have left. */
    private boolean ready;
    /** In TLS 1.3 a caller hears that its certificate is refused only after its own handshake has ended. */
    private boolean heardData;

    private boolean ended;
    private long carriedBytes;

    TlsTransport(SelectionKey key, SSLEngine engine, Scratch scratch) {
        super(key);
        this.engine = engine;
        this.scratch = scratch;
    }

    @Override
    public boolean ready() {
        return ready;
    }

    @Override
    public Principal peerPrincipal() {
        try {
            return engine.getSession().getPeerPrincipal();
        } catch (SSLException unverified) {
            throw new SslAuthenticationException("The peer has shown no certificate", unverified);
        }
    }

    /** In both directions. */
    long carriedBytes() {
        return carriedBytes;
    }

    /** Its base class declares no {@link IOException}, so the channel unwraps that. */
    @Override
    public void handshake() {
        try {
            shakeHands();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void shakeHands() throws IOException {
        try {
            if (!begun) {
                begun = true;
                engine.beginHandshake();
            }
            if (drain()) {
                speak();
            }
            receive(NOTHING);
        } catch (SSLException e) {
            throw refusalOr(e);
        }
        ready = established && isDrained();
        if (ended && !ready) {
            throw new EOFException("The peer left during the handshake");
        }
        int reading = established && !ready ? 0 : SelectionKey.OP_READ;
        selectionKey().interestOps(isDrained() ? reading : reading | SelectionKey.OP_WRITE);
    }

    /** Kafka's clients give up after a refusal, and connect again after any other failure. */
    private SSLException refusalOr(SSLException failure) {
        String message = String.valueOf(failure.getMessage());
        if (!heardData
                && (established
                        || failure instanceof SSLHandshakeException
                        || failure instanceof SSLProtocolException
                        || message.contains("not an SSL/TLS record")
                        || message.contains("Unrecognized SSL message")
                        || message.contains("Received fatal alert"))) {
            throw new SslAuthenticationException("SSL handshake failed", failure);
        }
        return failure;
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        int start = target.position();
        move(unread, target);
        if (!unread.hasRemaining()) {
            unread = NOTHING;
        }
        if (target.hasRemaining()) {
            try {
                receive(target);
            } catch (SSLException e) {
                throw refusalOr(e);
            }
            if (ended && target.position() == start) {
                throw new EOFException();
            }
        }
        return target.position() - start;
    }

    /** Opens records until the handshake has ended and the target is full, or until the socket has no more. */
    private void receive(ByteBuffer target) throws IOException {
        ByteBuffer records = scratch.received.clear().put(unopened).flip();
        try {
            boolean socketHasMore = true;
            while (!ended && (target.hasRemaining() || !established)) {
                if (!awaitsBytes) {
                    awaitsBytes = !open(records, target) || !records.hasRemaining();
                } else if (socketHasMore) {
                    // Little beyond the message is read, since that must be kept.
                    records.compact()
                            .limit(Math.min(target.remaining(), records.capacity() - RECORD_ROOM) + RECORD_ROOM);
                    int bytes;
                    try {
                        bytes = socketChannel().read(records);
                        socketHasMore = !records.hasRemaining();
                    } finally {
                        records.flip();
                    }
                    ended = bytes < 0;
                    awaitsBytes = bytes <= 0;
                } else {
                    break;
                }
            }
        } finally {
            unopened = join(NOTHING, records);
        }
    }

    /** Opens one record, and returns false if it has yet to arrive whole. */
    @SuppressWarnings("ReferenceEquality")
    private boolean open(ByteBuffer records, ByteBuffer target) throws IOException {
        ByteBuffer plain = target.isDirect() && target.remaining() >= RECORD_ROOM ? target : scratch.opened.clear();
        SSLEngineResult result = engine.unwrap(records, plain);
        carriedBytes += result.bytesConsumed();
        heardData |= result.bytesProduced() > 0;
        if (plain != target) {
            move(plain.flip(), target);
            unread = join(unread, plain);
        }
        if (result.getStatus() == Status.CLOSED) {
            ended = true;
            return false;
        }
        boolean progress = result.bytesConsumed() > 0;
        if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            progress |= follow(result);
            // A peer that doesn't read must not be able to pile up answers to its key updates.
            progress |= (!established || !unsent.hasRemaining()) && speak();
        }
        if (!progress && (result.getStatus() != Status.BUFFER_UNDERFLOW || records.remaining() >= RECORD_ROOM)) {
            throw new SSLException("TLS can't go on: " + result);
        }
        return progress;
    }

    @Override
    public boolean hasBytesBuffered() {
        return ready && (unread.hasRemaining() || !awaitsBytes || ended);
    }

    @Override
    public long read(ByteBuffer[] targets) throws IOException {
        return read(targets, 0, targets.length);
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        for (int i = offset; i < offset + length; i++) {
            if (targets[i].hasRemaining()) {
                return read(targets[i]);
            }
        }
        return 0;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        int start = source.position();
        while (source.hasRemaining() && makeRoom()) {
            move(source, scratch.gathered);
        }
        return source.position() - start;
    }

    @Override
    public long write(ByteBuffer[] sources) throws IOException {
        return write(sources, 0, sources.length);
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        long written = 0;
        for (int i = offset; i < offset + length; i++) {
            written += write(sources[i]);
            if (sources[i].hasRemaining()) {
                break;
            }
        }
        return written;
    }

    @Override
    public long transferFrom(FileChannel file, long position, long count) throws IOException {
        ByteBuffer gathered = scratch.gathered;
        long done = 0;
        while (done < count && makeRoom()) {
            int room = (int) Math.min(gathered.remaining(), count - done);
            int bytes = file.read(gathered.slice(gathered.position(), room), position + done);
            if (bytes <= 0) {
                // The file was cut short, which Kafka notices at its next try.
                break;
            }
            gathered.position(gathered.position() + bytes);
            done += bytes;
        }
        return done;
    }

    /** False while the socket is full. */
    private boolean makeRoom() throws IOException {
        if (!scratch.gathered.hasRemaining()) {
            flush();
        }
        return !unsent.hasRemaining();
    }

    /** Seals what has been written, and sends it or keeps it for {@link #drain}. */
    void flush() throws IOException {
        try {
            if (scratch.gathered.position() > 0) {
                seal(scratch.gathered.flip());
            }
        } finally {
            discardGathered();
        }
    }

    /** After a failure, so that the next connection sends none of this one's bytes. */
    void discardGathered() {
        scratch.gathered.clear();
    }

    /** Offers the socket what it didn't take before, and returns whether it has taken all. */
    boolean drain() throws IOException {
        if (unsent.hasRemaining()) {
            socketChannel().write(unsent);
        }
        if (!unsent.hasRemaining()) {
            unsent = NOTHING;
        }
        return isDrained();
    }

    boolean isDrained() {
        return !unsent.hasRemaining();
    }

    /** Sends what TLS itself has to say, such as the next step of the handshake or an alert. False if it had nothing to do. */
    private boolean speak() throws IOException {
        return seal(NOTHING);
    }

    private boolean seal(ByteBuffer plain) throws IOException {
        ByteBuffer records = scratch.sealed.clear();
        boolean any = false;
        try {
            SSLEngineResult result;
            do {
                if (records.remaining() < RECORD_ROOM) {
                    transmit(records);
                }
                result = engine.wrap(plain, records);
                carriedBytes += result.bytesProduced();
                if (!follow(result) && result.bytesProduced() == 0) {
                    break;
                }
                any = true;
            } while (plain.hasRemaining() || result.bytesConsumed() == 0);
        } catch (SSLException failure) {
            try {
                // The records may end with the alert that tells the peer why.
                transmit(records);
            } catch (IOException gone) {
                failure.addSuppressed(gone);
            }
            throw failure;
        }
        transmit(records);
        if (plain.hasRemaining()) {
            throw new EOFException("TLS is closed");
        }
        return any;
    }

    private void transmit(ByteBuffer records) throws IOException {
        if (records.flip().hasRemaining() && !unsent.hasRemaining()) {
            socketChannel().write(records);
        }
        unsent = join(unsent, records);
        records.clear();
    }

    /** Does what a result asks for, and returns whether that ran any of the engine's tasks. */
    private boolean follow(SSLEngineResult result) {
        established |= result.getHandshakeStatus() == HandshakeStatus.FINISHED;
        boolean ran = false;
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
            for (Runnable task; (task = engine.getDelegatedTask()) != null; ran = true) {
                task.run();
            }
        }
        return ran;
    }

    /** Sends close_notify, or the alert for a failure, if the socket takes it at once. */
    @Override
    public void close() throws IOException {
        try {
            engine.closeOutbound();
            if (begun && isConnected()) {
                speak();
            }
        } catch (IOException broken) {
            // The connection is closing anyway.
        } finally {
            ended = true;
            unsent = NOTHING;
            super.close();
        }
    }

    private static void move(ByteBuffer source, ByteBuffer target) {
        int bytes = Math.min(source.remaining(), target.remaining());
        if (bytes > 0) {
            target.put(target.position(), source, source.position(), bytes).position(target.position() + bytes);
            source.position(source.position() + bytes);
        }
    }

    /** What remains of both, on the heap. */
    private static ByteBuffer join(ByteBuffer kept, ByteBuffer more) {
        return more.hasRemaining()
                ? ByteBuffer.allocate(kept.remaining() + more.remaining())
                        .put(kept.duplicate())
                        .put(more)
                        .flip()
                : kept;
    }
}
