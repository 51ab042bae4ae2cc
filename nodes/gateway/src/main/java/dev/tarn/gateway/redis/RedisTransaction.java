package dev.tarn.gateway.redis;

import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The commands between MULTI and EXEC. Tarn has no atomic write of several changes, so it takes what it can keep the
 * promise for: any reads, or one write of one key. After a refusal nothing of the transaction runs.
 */
final class RedisTransaction {
    private static final Resp.Line QUEUED = new Resp.Line("+QUEUED");

    private final long maxBytes;
    private final List<RedisRead> reads = new ArrayList<>();
    private @Nullable RedisCommand write;
    private long bytes;
    private int keys;
    private boolean aborted;

    RedisTransaction(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    Object queue(RedisCommand command, Optional<TarnException> refusal) {
        try {
            if (refusal.isPresent()) {
                throw refusal.get();
            }
            add(command);
            return QUEUED;
        } catch (TarnException e) {
            aborted = true;
            throw e;
        }
    }

    boolean isAborted() {
        return aborted;
    }

    List<RedisRead> reads() {
        return reads;
    }

    @Nullable
    RedisCommand write() {
        return write;
    }

    long bytes() {
        return bytes;
    }

    private void add(RedisCommand command) {
        RedisVerb verb = command.verb();
        if (verb == null) {
            throw Inputs.invalid(Inputs.quote(command.name()) + " can't be part of a transaction");
        }
        boolean writes = verb.kind != RedisVerb.Kind.READ;
        if (write != null || (writes && (!reads.isEmpty() || verb.countKeys(command) > 1))) {
            throw Inputs.invalid(
                    "Tarn has no atomic writes, so a transaction takes only reads, or one write of one key."
                            + " Nothing of it will run. Use a pipeline without MULTI, as in pipeline(transaction=False)");
        }
        Limits.check("The transaction's size in bytes", bytes + command.heapBytes(), maxBytes);
        Limits.check("The number of keys in a transaction", keys + verb.countKeys(command), Limits.KEYS_PER_REQUEST);
        if (writes) {
            write = command;
        } else {
            reads.add(RedisRead.parse(command));
        }
        bytes += command.heapBytes();
        keys += verb.countKeys(command);
    }
}
