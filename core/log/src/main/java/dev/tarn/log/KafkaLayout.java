package dev.tarn.log;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;

/** How a cluster's log maps onto Kafka: topic names, broker ids, and where the copies go. */
public final class KafkaLayout {
    /** The largest record with Kafka's own framing. */
    public static final int MAX_BATCH_BYTES = Limits.LOG_RECORD_BYTES + 4096;

    /**
     * Leaves socket buffers to the kernel, which grows them to fit the link. Kafka's 100 KB would cap a link between
     * regions, and Linux cuts a larger fixed size down to about 200 KB.
     */
    public static final int SOCKET_BUFFER_BYTES = -1;

    /** Of a stream. A log node with a large disk makes larger ones. */
    public static final int SEGMENT_BYTES = 128 << 20;

    /** Begins a log node's refusal of new partitions. */
    public static final String TOO_MANY_PARTITIONS = "The log has no room for so many partitions: ";

    /** Begins a log node's refusal of records that come too fast. */
    public static final String OVER_QUOTA = "it is over its quota: ";

    /** Those that each of Tarn's topics has. A log node runs by them, whatever the topic says. */
    public static final Map<String, String> FIXED_SETTINGS = Map.of(
            "flush.messages", "1",
            "unclean.leader.election.enable", "false",
            "message.timestamp.type", "LogAppendTime",
            "cleanup.policy", "delete",
            "retention.ms", "-1",
            "retention.bytes", "-1",
            "max.message.bytes", String.valueOf(MAX_BATCH_BYTES));

    private static final String UNKNOWN = "broker ";
    private static final String NAMES =
            "(?:control|stream-([0-9a-f]{16})|batch-([0-9a-f]{16})-([0-9a-f]{16})|ledger-(?<ledger>[0-9a-f]{16}))";
    private static final Pattern ANY_CLUSTERS = Pattern.compile("tarn-.*-" + NAMES);
    private static final Pattern STREAM = Pattern.compile("tarn-.*-stream-[0-9a-f]{16}");
    private static final Pattern BATCH = Pattern.compile("tarn-.*-batch-[0-9a-f]{16}-[0-9a-f]{16}");

    private final ClusterConfig cluster;
    private final int regionsWithCopies;
    private final String prefix;
    private final Pattern names;

    public KafkaLayout(ClusterConfig cluster) {
        this.cluster = cluster;
        regionsWithCopies = Memberships.of(cluster).getLogRegionsCount();
        if (regionsWithCopies == 0) {
            throw new TarnException(ErrorCode.INVALID, "The cluster has no log node");
        }
        if (brokers().stream().map(KafkaLayout::brokerId).distinct().count()
                < brokers().size()) {
            throw new TarnException(ErrorCode.INVALID, "Two log nodes' names give the same broker id; rename one");
        }
        prefix = "tarn-" + cluster.id().replaceAll("[^A-Za-z0-9]", "-") + "-";
        names = Pattern.compile(prefix + NAMES);
    }

    /** Follows from the name alone, so that editing the cluster file renumbers no broker. */
    public static int brokerId(NodeConfig node) {
        return brokerId(node.name());
    }

    /** For a broker that no cluster file names. No node's name has a space. */
    public static String nameOfUnknown(int brokerId) {
        return UNKNOWN + brokerId;
    }

    public static int brokerId(String node) {
        if (node.startsWith(UNKNOWN)) {
            return Integer.parseInt(node.substring(UNKNOWN.length()));
        }
        return Hashing.murmur3_32_fixed()
                        .hashString(node, StandardCharsets.UTF_8)
                        .asInt()
                >>> 2;
    }

    public List<NodeConfig> brokers() {
        return cluster.nodes(Role.LOG);
    }

    /** Those that the cluster file gives a vote in Kafka's metadata quorum. */
    public List<NodeConfig> voters() {
        return cluster.voters();
    }

    /** Of the cluster file's regions. A partition may need fewer or more while the members change. */
    public int majority() {
        return regionsWithCopies / 2 + 1;
    }

    public String name(Topic topic) {
        return prefix
                + switch (topic.kind()) {
                    case CONTROL -> "control";
                    case LEDGER -> "ledger-%016x".formatted(topic.datasetId());
                    case STREAM -> "stream-%016x".formatted(topic.datasetId());
                    case BATCH -> "batch-%016x-%016x".formatted(topic.datasetId(), topic.pushId());
                };
    }

    /** Empty for a topic that is not this cluster's. */
    public Optional<Topic> parse(String name) {
        return parse(names.matcher(name));
    }

    /** Of any cluster. */
    static Optional<Topic> parseAny(String name) {
        return parse(ANY_CLUSTERS.matcher(name));
    }

    private static Optional<Topic> parse(Matcher match) {
        if (!match.matches()) {
            return Optional.empty();
        }
        if (match.group("ledger") != null) {
            return Optional.of(Topic.ledger(Long.parseUnsignedLong(match.group("ledger"), 16)));
        }
        if (match.group(1) != null) {
            return Optional.of(Topic.stream(id(match, 1)));
        }
        return Optional.of(match.group(2) == null ? Topic.CONTROL : Topic.batch(id(match, 2), id(match, 3)));
    }

    /** Of any cluster. */
    public static boolean isBatch(String name) {
        return BATCH.matcher(name).matches();
    }

    public static boolean isStream(String name) {
        return STREAM.matcher(name).matches();
    }

    /** Whether log nodes guard it. Other programs' topics may be compacted, which would look like lost records. */
    public static boolean isGuarded(TopicPartition partition) {
        return isGuarded(partition.topic());
    }

    public static boolean isGuarded(String topic) {
        return topic.startsWith("tarn-");
    }

    private static long id(Matcher match, int group) {
        return Long.parseUnsignedLong(match.group(group), 16);
    }

    /** One broker of each region, the preferred leader first. Copies go round evenly, and so do leaders unless {@code leading} is the index of a region. */
    static List<Integer> replicas(List<List<Integer>> idsByRegion, Topic topic, int partition, int leading) {
        int regions = idsByRegion.size();
        long turn = ((topic.datasetId() ^ topic.pushId()) >>> 32) + partition;
        List<Integer> replicas = new ArrayList<>();
        for (int i = 0; i < regions; i++) {
            int region = (int) ((turn + i) % regions);
            List<Integer> brokers = idsByRegion.get(region);
            // Without the shift, a region with as many brokers as there are regions would lead from only one.
            long shift = turn / leastCommonMultiple(regions, brokers.size());

            // A push takes other pairs of brokers than the streams do, so that saves wait less behind it.
            int apart = topic.kind() == Topic.Kind.BATCH ? region : 0;
            replicas.add(region == leading ? 0 : i, brokers.get((int) ((turn + shift + apart) % brokers.size())));
        }
        return replicas;
    }

    private static int leastCommonMultiple(int a, int b) {
        return a * b / IntMath.gcd(a, b);
    }

    static Map<String, String> topicSettings(Topic topic, int inSync) {
        Map<String, String> settings = new HashMap<>(FIXED_SETTINGS);
        settings.put("min.insync.replicas", String.valueOf(inSync));
        // Space comes back a segment at a time, and a batch topic is only ever deleted whole.
        settings.put("segment.bytes", String.valueOf(topic.kind() == Topic.Kind.BATCH ? 1 << 30 : SEGMENT_BYTES));
        return settings;
    }
}
