package dev.tarn.net;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on to a port of loopback, in pieces of any size and through small buffers. It can spoil one reply. */
final class Relay implements Closeable {
    enum Damage {
        NONE,
        FLIP,
        CUT
    }

    /** Past the handshake, in the first connection's replies. */
    static final int DAMAGE_AT = 50_000;

    final AtomicInteger connections = new AtomicInteger();

    private final Closer sockets = Closer.create();
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    Relay(int port, Damage damage) throws IOException {
        inBackground(() -> {
            while (true) {
                Socket caller = keep(listener.accept());
                Socket server = keep(new Socket());
                server.setReceiveBufferSize(128 << 10);
                server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                int number = connections.incrementAndGet();
                inBackground(() -> pass(caller, server, number, Damage.NONE));
                inBackground(() -> pass(server, caller, -number, number == 1 ? damage : Damage.NONE));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    private synchronized Socket keep(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        return sockets.register(socket);
    }

    private static void pass(Socket from, Socket to, int seed, Damage damage) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] piece = new byte[1 << 16];
        try (from;
                to) {
            InputStream in = from.getInputStream();
            long passed = 0;
            for (int bytes; (bytes = in.read(piece, 0, 1 + random.nextInt(1 << random.nextInt(17)))) > 0; ) {
                long before = DAMAGE_AT - passed;
                if (before >= 0 && before < bytes) {
                    if (damage == Damage.CUT) {
                        to.getOutputStream().write(piece, 0, (int) before);
                        return;
                    }
                    piece[(int) before] ^= (byte) (damage == Damage.FLIP ? 1 : 0);
                }
                to.getOutputStream().write(piece, 0, bytes);
                passed += bytes;
            }
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void inBackground(Work work) {
        new DaemonThreads("relay")
                .newThread(() -> {
                    try {
                        work.run();
                    } catch (IOException ended) {
                        // One end has hung up.
                    }
                })
                .start();
    }

    @Override
    public synchronized void close() throws IOException {
        listener.close();
        sockets.close();
    }
}
