package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Suppliers;
import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.server.rows.EventNotes;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Gives a push the {@link EventNotes} of a backup's patched keys. Any thread may add. */
final class KeyEventTimes {
    private final PushJob job;
    /** Servers give the times to an export of release 0.4.0 too, whose file doesn't announce them. */
    private final boolean announced;
    /** The stored notes differ with each push's id, which must not hide that a restore is a repeat. */
    private final LongAdder checksum = new LongAdder();

    private final Supplier<TaskWriter> task;

    KeyEventTimes(PushJob job) {
        this.job = job;
        announced =
                States.push(job.dataset(), job.target().pushId()).orElseThrow().hasEventsNotedBeforeMs();
        task = Suppliers.memoize(() -> job.newTask(Runtime.getRuntime().maxMemory() / 16));
    }

    void add(KeptKey key) {
        if (announced) {
            byte[] owner = key.getKey().toByteArray();
            byte[] note = EventNotes.value(key.getEventsFromMs(), owner);
            checksum.add(KeyHash.of(note));
            task.get().putStored(owner, EventNotes.key(job.target().pushId(), owner), note);
        }
    }

    Optional<TaskResult> finish() {
        return announced ? Optional.of(await(task.get().finish()).withRowsChecksum(checksum.sum())) : Optional.empty();
    }
}
