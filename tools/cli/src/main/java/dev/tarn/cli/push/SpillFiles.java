package dev.tarn.cli.push;

import dev.tarn.input.Place;
import dev.tarn.protocol.KeyHash;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Temporary files over which rows are spread by some bits of their key's hash. Any thread may add. */
final class SpillFiles implements Closeable {
    private static final int BITS = 6;
    static final int MAX_LEVEL = Long.SIZE / BITS - 1;

    private final int level;
    private final List<Path> paths = new ArrayList<>();
    private final List<DataOutputStream> outputs = new ArrayList<>();

    record RankedRow(byte[] key, byte[] value, BigDecimal rank, Place place) {}

    interface Visitor {
        /** Returns whether to go on. */
        boolean visit(RankedRow row) throws IOException;
    }

    /** Each level uses other bits, so it can split a file of the level before. */
    SpillFiles(Path folder, int level) throws IOException {
        this.level = level;
        for (int i = 0; i < 1 << BITS; i++) {
            paths.add(Files.createTempFile(folder, null, null));
            outputs.add(new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(paths.getLast()))));
        }
    }

    void add(RankedRow row) throws IOException {
        DataOutputStream out = outputs.get((int) (KeyHash.of(row.key) >>> (level * BITS)) & (outputs.size() - 1));
        synchronized (out) {
            out.writeBoolean(true);
            write(row.key, out);
            write(row.value, out);
            write(row.rank.unscaledValue().toByteArray(), out);
            out.writeInt(row.rank.scale());
            out.writeUTF(row.place.file());
            out.writeUTF(row.place.unit());
            out.writeLong(row.place.number());
        }
    }

    /** Ends the files, and returns them. */
    List<Path> finish() throws IOException {
        for (DataOutputStream out : outputs) {
            out.writeBoolean(false);
        }
        close();
        return paths;
    }

    /** Returns whether the visitor saw every row. */
    static boolean read(Path file, Visitor visitor) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            while (in.readBoolean()) {
                RankedRow row = new RankedRow(
                        read(in),
                        read(in),
                        new BigDecimal(new BigInteger(read(in)), in.readInt()),
                        new Place(in.readUTF().intern(), in.readUTF().intern(), in.readLong()));
                if (!visitor.visit(row)) {
                    return false;
                }
            }
            return true;
        }
    }

    private static void write(byte[] bytes, DataOutputStream out) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private static byte[] read(DataInputStream in) throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return bytes;
    }

    @Override
    public void close() throws IOException {
        for (DataOutputStream out : outputs) {
            out.close();
        }
    }
}
