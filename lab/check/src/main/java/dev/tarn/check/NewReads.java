package dev.tarn.check;

import dev.tarn.client.*;
import dev.tarn.proto.Version;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** Records reads of kept versions, lists and consumers of changes, each as a read of some keys. */
final class NewReads implements Recorder.Latest {
    private static final long SECOND = 1_000_000;
    private static final int WAIT_MS = 500;

    private final Recorder recorder;
    private final Map<Data.Spec, Consumer> consumers = new ConcurrentHashMap<>();

    NewReads(Recorder recorder) {
        this.recorder = recorder;
    }

    @Override
    public void startTail() {
        recorder.loop("tail", 0, _ -> new Tail(recorder).run(0));
    }

    @Override
    public void readLogAgain() throws Exception {
        new Tail(recorder).run(1);
    }

    @Override
    public void startReads(String caller) {
        int pauseMs = (int) (15 / Math.min(1, recorder.setup.get("rate").asDouble()));
        for (int i = 0; i < 2; i++) {
            if (caller.equals("kept")) recorder.loop(caller, pauseMs, this::readKept);
            if (caller.equals("lists")) recorder.loop(caller, 0, random -> listInSession(pauseMs, random));
        }
        for (Data.Spec spec : caller.equals("changes") ? recorder.specs : List.<Data.Spec>of()) {
            if (spec.index() % 3 == recorder.region) continue;
            Consumer consumer = new Consumer(spec);
            consumers.put(spec, consumer);
            recorder.loop(caller, 4 * pauseMs, consumer::follow);
        }
    }

    private History.Read begin(Data.Spec spec, History.Via via, Recorder.User user, int[] keys) {
        History.Read read = recorder.begin(spec, new History.Read(), via, user, recorder.region, null);
        read.keys(keys);
        return read;
    }

    private void readKept(Random random) {
        Data.Spec spec = recorder.weighted(random, Data.Spec::pushWeight);
        List<Version> kept = recorder.dataset(spec).getVersionsList();
        long number = kept.get(random.nextInt(kept.size())).getNumber();
        if (number == 0) return;
        History.Read read = begin(spec, History.Via.KEPT, null, recorder.keys(spec, random));
        read.named = number;
        try {
            Recorder.take(
                    read,
                    recorder.client
                            .raw(spec.name())
                            .getAll(
                                    Arrays.stream(read.keys)
                                            .mapToObj(spec::keyBytes)
                                            .toList(),
                                    ReadOptions.DEFAULT.withVersion(number)));
        } catch (RuntimeException e) {
            read.ended = History.now();
            read.error = Recorder.describe(e);
            if (read.error.startsWith("NOT_FOUND") && !isStillKept(spec, number)) read.error = History.RETIRED;
        }
        recorder.finish(spec, read);
    }

    /** A version is never kept again once it has gone. One that is just going may be refused first, hence the wait. */
    private boolean isStillKept(Data.Spec spec, long number) {
        try {
            Thread.sleep(1000);
            return recorder.client.admin().describe(spec.name()).get(10, TimeUnit.SECONDS).getVersionsList().stream()
                    .anyMatch(version -> version.getNumber() == number);
        } catch (ExecutionException | TimeoutException | InterruptedException noController) {
            return false;
        }
    }

    /** One session lists a prefix again and again, and writes to it in between. */
    private void listInSession(int pauseMs, Random random) throws Exception {
        Data.Spec spec = recorder.weighted(random, wanted -> wanted.placed() ? 1 : 0);
        Recorder.User user = recorder.newUser(spec, random);
        Session session = new Session();
        int first = spec.pick(random) / 8 * 8;
        int[] keys = IntStream.range(first, first + 8).toArray();
        for (int calls = 30; calls > 0 && recorder.reading; calls--, Thread.sleep(pauseMs)) {
            if (recorder.writing && random.nextInt(6) == 0) {
                recorder.writeJava(
                                spec,
                                recorder.changes(spec, 2, keys, false, random),
                                History.Via.JAVA,
                                user,
                                session,
                                0)
                        .get(80, TimeUnit.SECONDS);
            }
            History.Read read = begin(spec, History.Via.LIST, user, keys);
            try {
                take(
                        read,
                        recorder.client
                                .records(spec.name())
                                .list((long) first / 8, Listing.ALL, ReadOptions.in(session)));
            } catch (RuntimeException e) {
                read.error = Recorder.describe(e);
            }
            recorder.finish(spec, read);
        }
    }

    /** A key that the list leaves out is absent. */
    private static void take(History.Read read, ListResult<GenericRecord> list) {
        read.ended = History.now();
        read.version = list.version();
        read.lagMs = (int) list.lagMs();
        read.streamLagMs = (int) list.streamLagMs();
        for (int i = 0, before = -1; i < list.keys().size(); i++) {
            List<Object> key = list.keys().get(i);
            int index = ((Long) key.get(1)).intValue();
            if ((Long) key.get(0) != read.keys[0] / 8 || index <= before || index >= read.keys.length) {
                read.error = "WRONG_COUNT: a foreign key, a repeat or the wrong order in " + list.keys();
                return;
            }
            read.found(before = index, Recorder.row(list.values().get(i), false));
        }
    }

    @Override
    public void noteCopy(Data.Spec spec) throws InterruptedException {
        if (!(consumers.get(spec) instanceof Consumer consumer)) return;
        consumer.lastFrom = History.now();
        for (int i = 0; i < 300 && consumer.lastFrom != Long.MAX_VALUE; i++) Thread.sleep(100);
        if (consumer.lastFrom != Long.MAX_VALUE)
            recorder.event("unscanned", "dataset", spec.name(), "server", "the consumer of changes");
    }

    /** Keeps a copy, as the guide says. Each answer is a read in one session, and every few seconds the copy is a read of all keys. */
    private final class Consumer {
        private final Data.Spec spec;
        private final Recorder.User user = new Recorder.User();
        private final Map<String, Map.Entry<Integer, Data.Row>> copy = new HashMap<>();
        private String token;
        private long copied;

        /** The first copy whose lag vouches for this time is a final one. */
        volatile long lastFrom = Long.MAX_VALUE;

        Consumer(Data.Spec spec) {
            this.spec = spec;
            user.id = recorder.newUser(spec, new Random(0)).id;
        }

        void follow(Random random) {
            History.Read read = begin(spec, History.Via.CHANGES, user, new int[0]);
            read.timeoutMs += WAIT_MS;
            Changes answer;
            try {
                answer = recorder.client.changes(
                        spec.name(),
                        ChangeOptions.after(token).withWait(Duration.ofMillis((long) WAIT_MS * random.nextInt(2))));
            } catch (RuntimeException e) {
                read.error = Recorder.describe(e);
                recorder.finish(spec, read);
                return;
            }
            read.ended = History.now();
            if (answer.reset()) copy.clear();
            Map<Integer, Data.Row> told = new HashMap<>();
            for (ChangedRow changed : answer.rows()) {
                int key = spec.parseKey(new String(changed.keyBytes(), StandardCharsets.UTF_8));
                Data.Row row = changed.isGone() ? null : Data.Row.decode(ByteBuffer.wrap(changed.valueBytes()));
                told.put(key, row);
                if (row == null) copy.remove(changed.id());
                else copy.put(changed.id(), Map.entry(key, row));
            }
            token = answer.next();
            read.version = answer.version();
            read.lagMs = read.streamLagMs = (int) Math.min(answer.lagMs(), History.UNKNOWN_LAG);
            read.keys(told.keySet().stream().mapToInt(key -> key).toArray());
            for (int i = 0; i < read.keys.length; i++) read.found(i, told.get(read.keys[i]));
            recorder.finish(spec, read);
            boolean last = read.begun - read.lagMs * 1000L > lastFrom;
            if (!answer.more() && (last || read.ended > copied + 5 * SECOND)) noteWhole(read, last);
        }

        private void noteWhole(History.Read answer, boolean last) {
            History.Read whole = begin(
                    spec,
                    History.Via.CHANGES,
                    null,
                    IntStream.range(0, spec.keys()).toArray());
            whole.begun = answer.begun;
            copied = whole.ended = answer.ended;
            whole.timeoutMs = answer.timeoutMs;
            whole.version = answer.version;
            whole.lagMs = whole.streamLagMs = answer.lagMs;
            whole.last = last;
            copy.values().forEach(row -> whole.found(row.getKey(), row.getValue()));
            recorder.finish(spec, whole);
            if (last) lastFrom = Long.MAX_VALUE;
        }
    }
}
