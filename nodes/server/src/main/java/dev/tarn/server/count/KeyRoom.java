package dev.tarn.server.count;

import java.util.concurrent.atomic.AtomicLong;

/** What one watched key takes of its server's room: the larger of what its watches have reserved and what it holds. Thread-safe. */
final class KeyRoom {
    private final AtomicLong serversRoom;
    private long reservedBytes;
    private long heldBytes;
    private boolean closed;

    /** @param serversRoom the bytes that all of the server's watches may still take */
    KeyRoom(AtomicLong serversRoom) {
        this.serversRoom = serversRoom;
    }

    synchronized void reserve(long bytes) {
        change(bytes, 0);
    }

    /** False if it is closed, or needs more than was reserved while the server has no room left. */
    synchronized boolean hold(long bytes) {
        change(0, bytes);
        return !closed && (heldBytes <= reservedBytes || serversRoom.get() >= 0);
    }

    synchronized void close() {
        change(-reservedBytes, -heldBytes);
        closed = true;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    private void change(long reserved, long held) {
        if (!closed) {
            long before = Math.max(reservedBytes, heldBytes);
            reservedBytes += reserved;
            heldBytes += held;
            serversRoom.addAndGet(before - Math.max(reservedBytes, heldBytes));
        }
    }
}
