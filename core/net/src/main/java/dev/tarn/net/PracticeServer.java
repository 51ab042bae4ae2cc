package dev.tarn.net;

import dev.tarn.protocol.get.ShedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Answers a client's practice reads on a free port of loopback, and now and then fails in each way that a server can. It uses plain
 * sockets, so that the JVM's profile of the code that servers and clients share stays that of a client. It has no data.
 */
public final class PracticeServer implements AutoCloseable {
    private static final int LARGEST_GET_BYTES = 16 << 10;
    private static final int GETS_IN_A_ROUND_OF_FAULTS = 100;
    private static final int STALL_MS = 5;
    private static final int SILENCE_LIMIT_MS = 5000;

    private final ThreadFactory threads = new DaemonThreads("tarn-practice");
    private final ServerSocket listener = new ServerSocket();
    /** Keeps a port on which nothing listens. */
    private final Socket refuser = new Socket();

    private final AtomicInteger gets = new AtomicInteger();
    private final BiConsumer<ByteBuf, ByteBuf> answers;
    private volatile boolean faulty;

    /** @param answers writes the body of the reply to a get */
    public PracticeServer(BiConsumer<ByteBuf, ByteBuf> answers) throws IOException {
        this.answers = answers;
        try {
            InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0);
            listener.bind(anyPort);
            refuser.bind(anyPort);
        } catch (IOException e) {
            close();
            throw e;
        }
        threads.newThread(this::accept).start();
    }

    public String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    public String deadAddress() {
        return "127.0.0.1:" + refuser.getLocalPort();
    }

    public void beginFaults() {
        faulty = true;
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = listener.accept();
                threads.newThread(() -> serve(socket)).start();
            }
        } catch (IOException closed) {
            // The practice is over.
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(SILENCE_LIMIT_MS);
            DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            for (int length; (length = in.readInt()) <= LARGEST_GET_BYTES && !listener.isClosed(); ) {
                byte type = in.readByte();
                int id = in.readInt();
                ByteBuf get = Unpooled.wrappedBuffer(in.readNBytes(length));
                if (type == Frames.GET && !answer(socket, id, get)) {
                    return;
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            // The caller has gone, or was not ours.
        }
    }

    /** False if the connection is to end. */
    private boolean answer(Socket socket, int id, ByteBuf get) throws IOException, InterruptedException {
        int turn = faulty ? gets.incrementAndGet() % GETS_IN_A_ROUND_OF_FAULTS : 1;
        if (turn == 0 || turn == 50) {
            // A reset, or an orderly end.
            socket.setSoLinger(turn == 0, 0);
            return false;
        }
        if (turn == 20) {
            Thread.sleep(STALL_MS);
        }
        ByteBuf out = Unpooled.buffer();
        if (turn == 70) {
            Frames.writeCall(out, id, Frames.toReply(new ShedException("This is only practice", 1, false)));
        } else {
            int start = Frames.begin(out, Frames.GET, id);
            answers.accept(get, out);
            Frames.end(out, start);
        }
        socket.getOutputStream().write(out.array(), 0, out.writerIndex());
        return true;
    }

    @Override
    public void close() {
        try (listener) {
            refuser.close();
        } catch (IOException e) {
            // Nothing was to be saved.
        }
    }
}
