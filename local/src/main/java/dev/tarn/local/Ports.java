package dev.tarn.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Tells which ports are taken by binding them, so that whoever holds one is never contacted. */
final class Ports {
    private Ports() {}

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
