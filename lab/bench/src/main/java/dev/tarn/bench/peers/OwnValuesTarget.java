package dev.tarn.bench.peers;

import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Tarn holding other values than a corpus's, which a subclass makes and checks. */
abstract class OwnValuesTarget implements Target {
    final TarnTarget tarn;

    OwnValuesTarget(TarnTarget tarn) {
        this.tarn = tarn;
    }

    abstract byte[] value(long number, long tag);

    /** Writes a whole new value, from the number and tag that head a corpus value. */
    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        ByteBuffer header = ByteBuffer.wrap(value);
        return tarn.write(key, value(header.getLong(), header.getLong()));
    }

    @Override
    public long serverCpuNanos() {
        return tarn.serverCpuNanos();
    }

    @Override
    public boolean holdsCorpus() {
        return false;
    }
}
