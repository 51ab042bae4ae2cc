package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tarn.proto.Members;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's real producer must get over a lost batch, and leave a broker that can no longer serve it. */
class StuckClientsTest {
    private static final String TOPIC = "known";
    private static final int SLOW_STEPS = 32;
    private static final int SLOW_STEP_MS = 125;

    @Test
    void aWriteThatExpiredInItsOnlyAttemptSpoilsNoLaterOne() throws Exception {
        try (MockBrokers brokers = new MockBrokers();
                Appender appender = new Appender(TrafficClass.LIVE, unused -> brokers.producerWithOneAttempt())) {
            appender.append(TOPIC, 0, 0, new byte[1]).join();
            brokers.cutOff = true;
            appender.append(TOPIC, 0, 0, new byte[1]);
            // The second waits behind the first, and so has little time left when it is sent.
            Thread.sleep(1_000);
            assertThatThrownBy(() -> appender.append(TOPIC, 0, 0, new byte[1]).join())
                    .hasMessageContaining("did not confirm");
            brokers.cutOff = false;

            assertThatCode(() -> appender.append(TOPIC, 0, 0, new byte[1]).join())
                    .as("the write after the cut")
                    .doesNotThrowAnyException();
        }
    }

    /** Each attempt takes 4 s, which is twice a silent broker's time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestOutlastsItsTimeoutWhileItsBytesOrThoseOfItsReplyMove(boolean slowReply) throws IOException {
        try (MockBrokers brokers = new MockBrokers();
                Appender appender = brokers.liveAppender()) {
            brokers.readsSlowly = !slowReply;
            brokers.repliesSlowly = slowReply;
            assertThat(appender.append(TOPIC, 0, 0, new byte[slowReply ? 1 : 15 << 20]))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    @Test
    void aRequestThatMeetsSilenceIsSentAgain() throws IOException {
        try (MockBrokers brokers = new MockBrokers();
                Appender appender = brokers.liveAppender()) {
            brokers.cutOff = true;
            CompletableFuture<?> write = appender.append(TOPIC, 0, 0, new byte[8 << 20]);
            await().atMost(Duration.ofMinutes(1)).until(() -> brokers.appendsRead.get() > 0);
            await().atMost(Duration.ofMinutes(1)).until(() -> brokers.appendsRead.get() > 1 || write.isDone());
            brokers.cutOff = false;
            assertThat(write).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    /** A log node that hears no news relies on this. */
    @Test
    void aBrokerThatDeniesATopicAndHangsUpIsNotTheOnlyOneAsked() throws IOException {
        try (MockBrokers brokers = new MockBrokers();
                Log log = new KafkaLog(brokers.cluster(), "east")) {
            log.append(Topic.batch(1, 2), 0, new byte[1]);
            await().atMost(Duration.ofMinutes(1)).until(() -> brokers.asked.size() >= 5);
            brokers.asked.clear();
            await().atMost(Duration.ofMinutes(1)).until(() -> !brokers.asked.isEmpty());
            brokers.hangsUp = brokers.asked.element();

            await("the brokers that were asked")
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(Set.copyOf(brokers.asked)).hasSize(2));
        }
    }

    @Test
    void aProducerFindsTheSuccessorsOfItsBrokers() throws Exception {
        findsSuccessors(
                cluster -> new KafkaLog(cluster, "east"),
                log -> log.append(Topic.batch(1, 2), 0, new byte[1]),
                Log::useNodesOf);
    }

    @Test
    void soDoesAReader() throws Exception {
        findsSuccessors(
                cluster -> new KafkaLog(cluster, "east"),
                log -> log.open(Topic.batch(1, 2), 0, 0, LogRecord.NO_EPOCH).next(),
                Log::useNodesOf);
    }

    @Test
    void soDoesAnAdmin() throws Exception {
        findsSuccessors(KafkaLogAdmin::new, LogAdmin::topics, KafkaLogAdmin::follow, (admin, retired) -> {
            // Unlike a write or a read, its call would otherwise be answered before they stop.
            retired.silent = true;
            admin.topics();
        });
    }

    /** Each picks its first broker at random. */
    @Test
    void anAdminGivesUpOnABrokerThatNeverAnswersItsGreeting() throws IOException {
        try (MockBrokers brokers = new MockBrokers();
                Closer admins = Closer.create()) {
            List<CompletableFuture<Set<Topic>>> calls = new ArrayList<>();
            brokers.paused = brokers.listeners.get(0).getLocalPort();
            for (int i = 0; i < 12; i++) {
                KafkaLogAdmin admin = new KafkaLogAdmin(brokers.cluster());
                admins.register(admin::close);
                calls.add(admin.topics());
            }
            assertThat(calls).allSatisfy(call -> assertThat(call).succeedsWithin(Duration.ofMinutes(1)));
        }
    }

    private static <T extends AutoCloseable> void findsSuccessors(
            Function<ClusterConfig, T> open, Consumer<T> use, BiConsumer<T, Members> tell) throws Exception {
        findsSuccessors(open, use, tell, (client, retired) -> {});
    }

    private static <T extends AutoCloseable> void findsSuccessors(
            Function<ClusterConfig, T> open,
            Consumer<T> use,
            BiConsumer<T, Members> tell,
            BiConsumer<T, MockBrokers> beforeStop)
            throws Exception {
        try (MockBrokers retired = new MockBrokers();
                MockBrokers successors = new MockBrokers();
                T client = open.apply(retired.cluster())) {
            use.accept(client);
            await().atMost(Duration.ofMinutes(1)).until(() -> !retired.asked.isEmpty());
            tell.accept(client, Memberships.of(successors.cluster()));
            beforeStop.accept(client, retired);
            retired.stop();

            await("the successors are asked").atMost(Duration.ofMinutes(1)).until(() -> !successors.asked.isEmpty());
        }
    }

    /** Two brokers that know one topic, whose only partition takes batches in their sequence. */
    private static final class MockBrokers implements AutoCloseable {
        /** The port of each request for metadata. */
        final Queue<Integer> asked = new ConcurrentLinkedQueue<>();

        /** The port of the one that does so after each answer with metadata. */
        volatile int hangsUp;

        volatile boolean cutOff;
        volatile boolean silent;
        volatile boolean readsSlowly;
        volatile boolean repliesSlowly;
        final AtomicInteger appendsRead = new AtomicInteger();

        /** The port of one that takes connections, and answers nothing. */
        volatile int paused;

        private final Uuid topicId = Uuid.randomUuid();
        private final Map<Short, Integer> sequenceByEpoch = new ConcurrentHashMap<>();
        private final List<ServerSocket> listeners = new ArrayList<>();
        private final Queue<Socket> accepted = new ConcurrentLinkedQueue<>();
        private final ExecutorService threads = Executors.newCachedThreadPool();

        MockBrokers() throws IOException {
            for (int i = 0; i < 2; i++) {
                ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                listener.setReceiveBufferSize(256 << 10);
                listeners.add(listener);
                threads.submit(() -> {
                    while (true) {
                        Socket socket = listener.accept();
                        accepted.add(socket);
                        threads.submit(() -> serve(socket));
                    }
                });
            }
        }

        ClusterConfig cluster() {
            return new ClusterConfig(
                    "test",
                    listeners.stream()
                            .map(ServerSocket::getLocalPort)
                            .map(port -> new NodeConfig("log" + port, Role.LOG, "east", "a", "127.0.0.1", "", port, ""))
                            .toList());
        }

        Appender liveAppender() {
            KafkaClients clients = new KafkaClients(cluster());
            return new Appender(TrafficClass.LIVE, hooks -> clients.producer(TrafficClass.LIVE, hooks));
        }

        Producer<byte[], byte[]> producerWithOneAttempt() {
            Map<String, Object> settings = Map.of(
                    "bootstrap.servers",
                    "127.0.0.1:" + listeners.get(0).getLocalPort(),
                    "max.in.flight.requests.per.connection",
                    1,
                    "linger.ms",
                    0,
                    "max.block.ms",
                    0,
                    "request.timeout.ms",
                    5_000,
                    "delivery.timeout.ms",
                    5_000);
            return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        }

        private Void serve(Socket socket) throws IOException, InterruptedException {
            try (socket) {
                DataInputStream in = new DataInputStream(socket.getInputStream());
                DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                while (true) {
                    ByteBuffer request = ByteBuffer.wrap(read(in));
                    RequestHeader header = RequestHeader.parse(request);
                    appendsRead.addAndGet(header.apiKey() == ApiKeys.PRODUCE ? 1 : 0);
                    if (silent || socket.getLocalPort() == paused || (cutOff && header.apiKey() == ApiKeys.PRODUCE)) {
                        continue;
                    }
                    ResponseHeader head = header.toResponseHeader();
                    ApiMessage answer = answer(header, request, socket.getLocalPort());
                    byte[] reply = Utils.toArray(
                            RequestUtils.serialize(head.data(), head.headerVersion(), answer, header.apiVersion()));
                    out.writeInt(reply.length);
                    int slow = repliesSlowly && header.apiKey() == ApiKeys.PRODUCE ? SLOW_STEPS : 0;
                    for (int i = 0; i < slow; i++) {
                        Thread.sleep(SLOW_STEP_MS);
                        out.write(reply[i]);
                    }
                    out.write(reply, slow, reply.length - slow);
                    if (header.apiKey() == ApiKeys.METADATA && socket.getLocalPort() == hangsUp) {
                        return null;
                    }
                }
            }
        }

        /** Only the first half comes slowly, since the sender can't see the last bytes leave its socket's buffer. */
        private byte[] read(DataInputStream in) throws IOException, InterruptedException {
            byte[] request = new byte[in.readInt()];
            int step = readsSlowly && request.length > 1 << 20 ? request.length / 2 / SLOW_STEPS : 0;
            for (int i = 0; i < SLOW_STEPS && step > 0; i++) {
                Thread.sleep(SLOW_STEP_MS);
                in.readFully(request, i * step, step);
            }
            in.readFully(request, SLOW_STEPS * step, request.length - SLOW_STEPS * step);
            return request;
        }

        private ApiMessage answer(RequestHeader header, ByteBuffer request, int port) {
            if (header.apiKey() == ApiKeys.API_VERSIONS) {
                ApiVersionsResponseData versions = new ApiVersionsResponseData();
                Stream.of(ApiKeys.METADATA, ApiKeys.INIT_PRODUCER_ID, ApiKeys.PRODUCE)
                        .forEach(key -> versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
                return versions;
            }
            if (header.apiKey() == ApiKeys.INIT_PRODUCER_ID) {
                return new InitProducerIdResponseData().setProducerId(1);
            }
            if (header.apiKey() == ApiKeys.PRODUCE) {
                return append(ProduceRequest.parse(new ByteBufferAccessor(request), header.apiVersion()));
            }
            asked.add(port);
            MetadataResponseData metadata = new MetadataResponseData().setClusterId("test");
            for (ServerSocket listener : listeners) {
                int id = listener.getLocalPort();
                metadata.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(id)
                                .setHost("127.0.0.1")
                                .setPort(id));
            }
            MetadataRequest wanted = MetadataRequest.parse(new ByteBufferAccessor(request), header.apiVersion());
            for (String topic : wanted.isAllTopics() ? List.of(TOPIC) : wanted.topics()) {
                MetadataResponseTopic described = new MetadataResponseTopic().setName(topic);
                if (topic.equals(TOPIC)) {
                    int leader = listeners.get(0).getLocalPort();
                    described.setTopicId(topicId).partitions().add(new MetadataResponsePartition().setLeaderId(leader));
                } else {
                    described.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                }
                metadata.topics().add(described);
            }
            return metadata;
        }

        private ApiMessage append(ProduceRequest request) {
            MemoryRecords records = (MemoryRecords) request.data()
                    .topicData()
                    .iterator()
                    .next()
                    .partitionData()
                    .get(0)
                    .records();
            RecordBatch batch = records.firstBatch();
            PartitionProduceResponse outcome = new PartitionProduceResponse();
            if (batch.baseSequence() > sequenceByEpoch.getOrDefault(batch.producerEpoch(), 0)) {
                outcome.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
            } else {
                sequenceByEpoch.put(batch.producerEpoch(), batch.lastSequence() + 1);
            }
            ProduceResponseData answer = new ProduceResponseData();
            answer.responses()
                    .add(new TopicProduceResponse()
                            .setName(TOPIC)
                            .setTopicId(topicId)
                            .setPartitionResponses(List.of(outcome)));
            return answer;
        }

        @Override
        public void close() throws IOException {
            stop();
        }

        void stop() throws IOException {
            for (ServerSocket listener : listeners) {
                listener.close();
            }
            for (Socket socket : accepted) {
                socket.close();
            }
            threads.shutdown();
        }
    }
}
