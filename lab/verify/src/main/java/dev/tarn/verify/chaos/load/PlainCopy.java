package dev.tarn.verify.chaos.load;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends a folder's files over one loopback connection into a file on the same disk, and syncs that as a rebuild does. */
final class PlainCopy {
    private static final int BUFFER_BYTES = 1 << 20;

    private PlainCopy() {}

    static double bytesPerSecond(Path dir) {
        try (ServerSocketChannel listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                SocketChannel sender = SocketChannel.open(listener.getLocalAddress());
                SocketChannel receiver = listener.accept();
                FileChannel copy =
                        FileChannel.open(dir.resolveSibling("plain-copy"), CREATE_NEW, WRITE, DELETE_ON_CLOSE);
                Stream<Path> tree = Files.walk(dir.resolve("replicas"))) {
            List<Path> files = tree.filter(Files::isRegularFile).toList();
            Stopwatch watch = Stopwatch.createStarted();
            CompletableFuture<Long> sent = Heavy.inBackground(() -> send(files, sender));
            ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
            while (receiver.read(buffer) >= 0 || buffer.position() > 0) {
                copy.write(buffer.flip());
                buffer.compact();
            }
            copy.force(false);
            return sent.join() * 1e9 / (double) watch.elapsed().toNanos();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long send(List<Path> files, SocketChannel socket) {
        long total = 0;
        try (socket) {
            for (Path file : files) {
                try (FileChannel source = FileChannel.open(file)) {
                    long sent = 0;
                    while (sent < source.size()) {
                        sent += source.transferTo(sent, Long.MAX_VALUE, socket);
                    }
                    total += sent;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return total;
    }
}
