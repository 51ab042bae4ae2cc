package dev.tarn.store.base;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** CORRUPT, with the base that it is in, so that no other store is rebuilt for it. */
public final class DamagedBaseException extends TarnException {
    private static final long serialVersionUID = 1;

    private final transient Path directory;

    DamagedBaseException(Path directory, TarnException damage) {
        super(ErrorCode.CORRUPT, damage.getMessage(), damage);
        this.directory = directory;
    }

    /** Runs a job on one base's files. */
    static <T> T naming(Path directory, Supplier<T> job) {
        try {
            return job.get();
        } catch (TarnException e) {
            throw e.code() == ErrorCode.CORRUPT && !(e instanceof DamagedBaseException)
                    ? new DamagedBaseException(directory, e)
                    : e;
        }
    }

    public Path directory() {
        return directory;
    }
}
