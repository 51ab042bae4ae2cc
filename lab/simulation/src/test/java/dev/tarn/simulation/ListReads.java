package dev.tarn.simulation;

import com.google.common.collect.Multiset;
import dev.tarn.client.ListResult;
import dev.tarn.client.Listing;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.RowsCodec;
import dev.tarn.records.DatasetCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** Lists a member's rows, through clients and from single replicas. The judge takes a key that isn't listed for absent. */
final class ListReads {
    private final World world;
    private final UserReads reads;
    private final Multiset<String> done;

    ListReads(World world, UserReads reads, Multiset<String> done) {
        this.world = world;
        this.reads = reads;
        this.done = done;
    }

    void start() {
        listOften(new Session());
        askReplicasOften();
    }

    /** One session, from any region. */
    private void listOften(Session session) {
        if (reads.isStopped()) {
            return;
        }
        long startMs = world.scheduler.nowMs();
        int member = world.random.nextInt(Oracle.KEYS / UserKeys.PER_MEMBER);
        boolean ordered = world.oneIn(2);
        int limit = world.oneIn(2) ? world.random.nextInt(1, UserKeys.PER_MEMBER) : Integer.MAX_VALUE;
        boolean asWriter = world.oneIn(4);
        int ownWrites = asWriter ? reads.judge.savedWrites() : 0;
        Listing listing = ordered ? Listing.ALL.orderBy("-required") : Listing.ALL;
        var result = reads.throughAnyone()
                .listAsync(
                        member,
                        limit == Integer.MAX_VALUE ? listing : listing.limit(limit),
                        ReadOptions.in(asWriter ? Session.fromToken(reads.writes.session.token()) : session));
        world.scheduler.when(
                result,
                rows -> reads.judge.add(
                        answer(
                                asWriter ? "a list as the writer from " + startMs : "a session that lists",
                                rows,
                                member,
                                ordered,
                                limit,
                                startMs),
                        ownWrites),
                _ -> {});
        var _ = result.whenComplete(
                (_, _) -> world.scheduler.after(world.random.nextLong(1, 100), () -> listOften(session)));
    }

    private Judge.Answer answer(
            String reader, ListResult<GenericRecord> result, int member, boolean ordered, int limit, long startMs) {
        List<Integer> keys = result.keys().stream()
                .map(key -> ((Long) key.getLast()).intValue())
                .toList();
        List<Map<String, Object>> values =
                result.values().stream().map(UserColumns::fields).toList();
        List<Map<String, Object>> rows = rowsByKey(member, keys, values);
        Comparator<Integer> order = ordered
                ? Comparator.comparingLong(
                                (Integer key) -> -(long) rows.get(key).get("required"))
                        .thenComparing(key -> key)
                : Comparator.naturalOrder();
        world.scheduler.check(
                keys.size() <= limit && keys.stream().sorted(order).toList().equals(keys),
                () -> "A list has the keys " + keys + " with " + values);
        done.add(keys.size() == limit ? "list that was cut short" : "whole list");
        done.add("listed row", keys.size());
        // A row that didn't make the limit must be absent, or come after the last one.
        return new Judge.Answer(
                reader, true, result.version(), result.label(), rows, startMs - result.lagMs(), (key, row) -> {
                    if (key / UserKeys.PER_MEMBER != member) {
                        return true;
                    }
                    if (keys.size() < limit || keys.contains(key) || row == null) {
                        return false;
                    }
                    long byField = ordered ? (long) values.getLast().get("required") - (long) row.get("required") : 0;
                    return byField > 0 || (byField == 0 && key > keys.getLast());
                });
    }

    private List<Map<String, Object>> rowsByKey(int member, List<Integer> keys, List<Map<String, Object>> values) {
        world.scheduler.check(
                keys.stream()
                                .distinct()
                                .filter(key -> key / UserKeys.PER_MEMBER == member)
                                .count()
                        == keys.size(),
                () -> "Member " + member + " lists " + keys);
        List<Map<String, Object>> rows = new ArrayList<>(Collections.nCopies(Oracle.KEYS, null));
        IntStream.range(0, keys.size()).forEach(row -> rows.set(keys.get(row), values.get(row)));
        return rows;
    }

    /** At any kept version. A second replica is then asked with the first one's position, as a session would ask it. */
    private void askReplicasOften() {
        if (reads.isStopped()) {
            return;
        }
        world.scheduler.after(50, this::askReplicasOften);
        long version = world.pick(reads.dataset().getVersionsList()).getNumber();
        ask(
                "replicas from " + world.scheduler.nowMs(),
                version,
                world.random.nextInt(Oracle.KEYS / UserKeys.PER_MEMBER),
                0,
                2);
    }

    private void ask(String reader, long version, int member, long position, int left) {
        SimServer server = world.pick(world.servers);
        if (left == 0 || server.process() == null || !server.process().connected()) {
            return;
        }
        long startMs = world.scheduler.nowMs();
        byte[][] prefix = {Integer.toString(member).getBytes(StandardCharsets.UTF_8)};
        GetRequest request = new GetRequest(
                reads.dataset().getId(), version, prefix, new long[] {position}, 0, Listing.ALL.of(null));
        world.scheduler.when(
                server.get(world.oneIn(2) ? request : request.checkedByCaller()),
                reply -> {
                    if (reply.outcomes()[0] != GetReply.Outcome.FOUND) {
                        return;
                    }
                    DatasetCodec codec = DatasetCodec.of(reads.dataset());
                    RowsCodec.Listed listed = RowsCodec.read(reply.body(), reply.starts()[0]);
                    List<Integer> keys = new ArrayList<>();
                    List<Map<String, Object>> values = new ArrayList<>();
                    for (byte[] key : listed.keys()) {
                        values.add(
                                UserColumns.fields(reads.decode(listed.reply().values()[keys.size()])));
                        keys.add(codec.keys().toJson(key).get(1).asInt());
                    }
                    done.add("replica's list");
                    reads.judge.add(
                            new Judge.Answer(
                                    reader,
                                    true,
                                    version,
                                    null,
                                    rowsByKey(member, keys, values),
                                    startMs - reply.streamLagMs(),
                                    (key, _) -> key / UserKeys.PER_MEMBER != member),
                            0);
                    ask(reader, version, member, Math.max(position, reply.positions()[0]), left - 1);
                },
                _ -> {});
    }
}
