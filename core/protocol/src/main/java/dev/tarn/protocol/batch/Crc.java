package dev.tarn.protocol.batch;

import java.util.zip.CRC32C;

/** CRC32C, and ranges whose first four bytes hold the CRC32C of the rest. */
public final class Crc {
    private Crc() {}

    public static int of(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        return (int) crc.getValue();
    }

    public static void stamp(byte[] bytes, int start, int length) {
        LittleEndian.putInt(bytes, start, of(bytes, start + Integer.BYTES, length - Integer.BYTES));
    }

    public static boolean matches(byte[] bytes, int start, int length) {
        return LittleEndian.getInt(bytes, start) == of(bytes, start + Integer.BYTES, length - Integer.BYTES);
    }
}
