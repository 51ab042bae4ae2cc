package dev.tarn.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Tells which ports are taken by binding them, so that whoever holds one is never contacted. */
final class Ports {
    static final int BLOCK = 100;

    /** Open until the process ends. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private Ports() {}

    /**
     * Claims whole blocks against other callers, in any process, so that they stay out even while the nodes are down.
     * A block's token is its first port in UDP, which no node uses.
     */
    static synchronized boolean reserve(String host, int first, int count) {
        List<DatagramSocket> tokens = new ArrayList<>();
        try {
            for (int port = first; port < first + count; port += BLOCK) {
                tokens.add(new DatagramSocket(new InetSocketAddress(host, port)));
            }
        } catch (SocketException taken) {
            tokens.forEach(DatagramSocket::close);
            return false;
        }
        RESERVATIONS.addAll(tokens);
        return true;
    }

    static OptionalInt firstBusy(String host, int first, int count) {
        return IntStream.range(first, first + count)
                .filter(port -> isBusy(host, port))
                .findFirst();
    }

    private static boolean isBusy(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return false;
        } catch (IOException e) {
            return true;
        }
    }
}
