package dev.tarn.store.file;

import dev.tarn.protocol.Formats;
import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.stream.StreamChunk;

/**
 * The unit of appending: {@code crc32c:4 format:4 size:4 payloadCrc32c:4 from:8 to:8}, then a payload that stands for
 * the log offsets {@code [from, to)}. It starts its array, which may go on after it.
 */
public record Frame(byte[] bytes) {
    public static final int HEADER_BYTES = 32;

    /** Bases have kept it. Stream chunks have the newest. */
    static final int FIRST_FORMAT = 1;

    private static final int FORMAT_AT = 4;
    private static final int SIZE_AT = 8;
    private static final int PAYLOAD_CRC_AT = 12;
    private static final int FROM_AT = 16;
    private static final int TO_AT = 24;

    /** Fills in the header, for which the array has left room. */
    public static Frame stamp(byte[] bytes, int size, long from, long to) {
        return stamp(FIRST_FORMAT, bytes, size, from, to);
    }

    public static Frame stamp(int format, byte[] bytes, int size, long from, long to) {
        return stamp(format, bytes, size, payloadCrc(bytes, size), from, to);
    }

    /** The header alone, for a payload that lies elsewhere. */
    public static Frame headerOf(ArrayRange payload, long from, long to) {
        int crc = Crc.of(payload.array(), payload.start(), payload.length());
        return stamp(FIRST_FORMAT, new byte[HEADER_BYTES], HEADER_BYTES + payload.length(), crc, from, to);
    }

    private static Frame stamp(int format, byte[] bytes, int size, int payloadCrc, long from, long to) {
        LittleEndian.putInt(bytes, FORMAT_AT, format);
        LittleEndian.putInt(bytes, SIZE_AT, size);
        LittleEndian.putInt(bytes, PAYLOAD_CRC_AT, payloadCrc);
        LittleEndian.putLong(bytes, FROM_AT, from);
        LittleEndian.putLong(bytes, TO_AT, to);
        Crc.stamp(bytes, 0, HEADER_BYTES);
        return new Frame(bytes);
    }

    /** The frame's size, or -1 if the header is damaged. An intact header of a newer format is refused. */
    static int statedSize(byte[] header) {
        if (header.length < HEADER_BYTES || !Crc.matches(header, 0, HEADER_BYTES)) {
            return -1;
        }
        Formats.refuseNewer("A store", LittleEndian.getInt(header, FORMAT_AT), StreamChunk.FORMAT);
        int size = LittleEndian.getInt(header, SIZE_AT);
        return size >= HEADER_BYTES ? size : -1;
    }

    public boolean intact() {
        int size = statedSize(bytes);
        return size >= 0
                && size <= bytes.length
                && LittleEndian.getInt(bytes, PAYLOAD_CRC_AT) == payloadCrc(bytes, size);
    }

    public int format() {
        return LittleEndian.getInt(bytes, FORMAT_AT);
    }

    public int size() {
        return LittleEndian.getInt(bytes, SIZE_AT);
    }

    public long from() {
        return LittleEndian.getLong(bytes, FROM_AT);
    }

    public long to() {
        return LittleEndian.getLong(bytes, TO_AT);
    }

    public int payloadBytes() {
        return size() - HEADER_BYTES;
    }

    private static int payloadCrc(byte[] bytes, int size) {
        return Crc.of(bytes, HEADER_BYTES, size - HEADER_BYTES);
    }
}
