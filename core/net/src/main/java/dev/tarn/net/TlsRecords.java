package dev.tarn.net;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * Passes one link's bytes through its TLS engine, at either end. The engine owns all of TLS: the handshake, keys, record numbers,
 * key updates and alerts. This class only moves bytes, and keeps a record that has arrived in part. Only the event loop may use it.
 *
 * <p>The JDK's own AES-GCM would seal 15 KB in 310 µs until it is compiled, against BoringSSL's 1. See journal/lean-links.md.
 */
final class TlsRecords {
    private static final byte[] NO_BYTES = {};
    private static final ByteBuffer NOTHING = ByteBuffer.wrap(NO_BYTES);

    private final SSLEngine engine;
    private byte[] unfinished = NO_BYTES;
    private long bytesLeft;
    private boolean established;

    TlsRecords(SSLEngine engine, long bytesPerKey) {
        this.engine = engine;
        bytesLeft = bytesPerKey;
    }

    SSLEngine engine() {
        return engine;
    }

    boolean isEstablished() {
        return established;
    }

    /** Whether the keys are due to be replaced. BoringSSL never does that by itself, so the caller opens a new connection. */
    boolean isWorn() {
        return bytesLeft <= 0;
    }

    /** The start of a record, which must go before the next bytes that are opened. */
    byte[] unfinished() {
        return unfinished;
    }

    /** Opens all whole records, and returns false if the peer has said that it sends no more. */
    boolean open(ByteBuffer records, ByteBuffer plain, Link link) throws SSLException {
        if (unfinished.length > 0) {
            unfinished = NO_BYTES;
        }
        while (records.hasRemaining()) {
            SSLEngineResult result = engine.unwrap(records, plain);
            bytesLeft -= result.bytesConsumed();
            if (result.getStatus() == Status.CLOSED) {
                return false;
            }
            boolean progress = result.bytesConsumed() > 0;
            if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
                progress |= follow(result);
                progress |= speak(link);
            }
            if (!progress) {
                if (result.getStatus() != Status.BUFFER_UNDERFLOW) {
                    throw new SSLException("TLS can't go on: " + result);
                }
                unfinished = new byte[records.remaining()];
                records.get(unfinished);
            }
        }
        return true;
    }

    /** Sends what TLS itself has to say, such as the next step of the handshake or an alert. False if it had nothing to do. */
    boolean speak(Link link) throws SSLException {
        return seal(NOTHING, link);
    }

    /** Seals all of the bytes, and gives the records to the link in their order. */
    boolean seal(ByteBuffer plain, Link link) throws SSLException {
        ByteBuffer records = link.scratch().sealed.empty();
        boolean any = false;
        try {
            SSLEngineResult result;
            do {
                if (records.remaining() < Scratch.RECORD_ROOM) {
                    link.transmit(records.flip());
                    records.clear();
                }
                result = engine.wrap(plain, records);
                bytesLeft -= result.bytesProduced();
                if (!follow(result) && result.bytesProduced() == 0) {
                    break;
                }
                any = true;
            } while (plain.hasRemaining() || result.bytesConsumed() == 0);
        } finally {
            // After a failure these hold the alert that tells the peer why.
            link.transmit(records.flip());
        }
        if (plain.hasRemaining()) {
            throw new SSLException("TLS is closed");
        }
        return any;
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

    /** Sends close_notify, or the alert for a failure. */
    void close(Link link) {
        engine.closeOutbound();
        try {
            speak(link);
        } catch (SSLException broken) {
            // The connection is closing anyway.
        }
    }

    void release() {
        ReferenceCountUtil.release(engine);
    }
}
