package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.lookup.Lookup;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Gets and {@link RowReader} each work out what a key reads as. Here both read the same replica at the same instant, on the layers that
 * simulated users leave. The keys clash in the bases' indexes, since that is where a get takes shortcuts.
 */
class LookupsAgreeTest {
    private final Multiset<String> done = ConcurrentHashMultiset.create();

    @Test
    void aGetGivesTheValueAndPositionThatARowReaderDoes() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 200);
        UserKeys keys = UserKeys.clashing();

        Schedules.check(Long.getLong("simulation.seed", 1), count, _ -> Shape.of(3, 1), simulation -> {
            World world = simulation.world;
            world.keys = keys;
            world.moreReads = reads -> compareOften(world, reads);
            if (world.oneIn(3)) {
                new LifecycleUser(simulation, done).run();
            } else {
                new RandomUser(simulation, done, world.oneIn(2)).run();
            }
        });

        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done.elementSet())
                    .contains(
                            "compared",
                            "compared in a patch",
                            "compared in the wrong patch",
                            "compared over a checkpoint");
        }
    }

    private void compareOften(World world, UserReads reads) {
        if (reads.isStopped()) {
            return;
        }
        world.scheduler.after(20, () -> compareOften(world, reads));
        SimServer server = world.pick(world.servers);
        DatasetView dataset = server.process() == null || !server.process().connected()
                ? null
                : server.catalog().dataset(reads.dataset().getId());
        if (dataset != null) {
            long version = world.pick(dataset.dataset().getVersionsList()).getNumber();
            UserReads.ALL.forEach(key -> compare(world, server, dataset, version, world.keys.bytes(key)));
        }
    }

    private void compare(World world, SimServer server, DatasetView dataset, long number, byte[] key) {
        Replica replica = dataset.replica(dataset.placement().partition(key));
        if (replica == null || !replica.serves(number) || dataset.dataset().hasGrowth()) {
            return;
        }
        // Without a session a get would leave the latest writes out.
        long[] position = {replica.stream().state().position()};
        CompletableFuture<GetReply> get =
                server.get(new GetRequest(dataset.dataset().getId(), number, new byte[][] {key}, position, 0, null));
        if (get.state() != CompletableFuture.State.SUCCESS
                || get.resultNow().outcomes()[0].isRefusal()) {
            return;
        }
        HeldVersion version = replica.version(number);
        RowReader reader = new RowReader(version.layers(), dataset.codec(), Lookup.ColdPagePolicy.MAP);
        RowReader.Resolved expected = reader.read(key);
        byte[] stored = get.resultNow().values()[0];
        byte[] value = stored == null ? null : PackedValues.unpack(stored);
        long seen = get.resultNow().positions()[0];
        world.scheduler.check(
                Arrays.equals(value, expected.value())
                        && Math.max(seen, version.answersFrom())
                                == Math.max(expected.position(), version.answersFrom()),
                () -> "%s gets %s at %d in version %d, and a row reader %s at %d"
                        .formatted(
                                server,
                                Arrays.toString(value),
                                seen,
                                number,
                                Arrays.toString(expected.value()),
                                expected.position()));
        HeldVersion likely = version.likelyPatch(KeyHash.of(key));
        done.add("compared");
        if (likely != null) {
            done.add(likely.layers().equals(reader.owner(key)) ? "compared in a patch" : "compared in the wrong patch");
        }
        done.add("compared over a checkpoint", version.answersFrom() > 0 ? 1 : 0);
        done.add("compared although erased", reader.isErased(key) ? 1 : 0);
    }
}
