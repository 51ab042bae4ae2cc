package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.client.write.WriteCounter.Planned;
import dev.tarn.client.write.WriteCounter.Watch;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WriteCount;
import dev.tarn.protocol.KeyPlacement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has replicas count what a simulated user's writes found, as a gateway does for Redis, and gives the counts to the judge. */
final class UserCounts {
    private final World world;
    private final String name;
    private final Judge judge;
    private final Multiset<String> done;
    /** Until a fault has come, every count must be given. */
    boolean mayFail;

    UserCounts(World world, String name, Judge judge, Multiset<String> done) {
        this.world = world;
        this.name = name;
        this.judge = judge;
        this.done = done;
    }

    /** For the first try of the user's latest write, which the session makes. */
    WriteResult around(SimClient client, int index, int key, Session session, Supplier<WriteResult> write) {
        byte[] encoded = Integer.toString(key).getBytes(UTF_8);
        Session own = new Session();
        Watch watch = await(client.tarn().counter().watch(name, _ -> List.of(new Planned(encoded, 0)), own));
        WriteResult result = write.get();
        if (watch == null) {
            return result;
        }
        if (!result.saved()) {
            watch.count(List.of());
            return result;
        }
        WriteCount count = await(watch.count(List.of(SavedWrite.newBuilder()
                        .setKey(ByteString.copyFrom(encoded))
                        .setOffset(
                                session.position(KeyPlacement.of(watch.dataset().getSpec())
                                                .partition(encoded))
                                        - 1)
                        .addAllFields(Oracle.FIELDS)
                        .build()))
                .getFirst());
        if (count != null) {
            long version = own.floors(watch.dataset(), new int[0], new long[0]);
            judge.add(new Judge.Count(index, version, count.getHadRow(), count.getFilledFields()));
            done.add(mayFail ? "count among faults" : "count");
        }
        return result;
    }

    /** Null if it fails. */
    private <T> T await(CompletableFuture<T> step) {
        CompletableFuture<T> allowed = step.exceptionally(_ -> {
            done.add("no count");
            return null;
        });
        return world.scheduler.await(RandomUser.PATIENCE_MS, "A count", mayFail ? allowed : step);
    }
}
