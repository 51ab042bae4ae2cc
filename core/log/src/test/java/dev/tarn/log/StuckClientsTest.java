package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tarn.known.KnownBug;
import dev.tarn.protocol.config.ClusterConfig;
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
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** A client must leave a connection, a broker or a producer that can no longer serve it. */
class StuckClientsTest {
    @Test
    @KnownBug(value = "H26", failsWith = "the write after the cut")
    void aWriteThatExpiredSpoilsNoLaterOne() {
        AtomicBoolean cutOff = new AtomicBoolean(true);
        try (Appender appender = new Appender(Lane.LIVE, unused -> new GappedProducer(cutOff), null)) {
            assertThatThrownBy(() -> appender.append("topic", 0, 0, new byte[1]).join())
                    .hasMessageContaining("Expired");
            cutOff.set(false);

            assertThatCode(() -> appender.append("topic", 0, 0, new byte[1]).join())
                    .as("the write after the cut")
                    .doesNotThrowAnyException();
        }
    }

    /** As Kafka's: a batch that expires in its only attempt leaves a gap in the sequence, so the next is refused. */
    private static final class GappedProducer extends MockProducer<byte[], byte[]> {
        private final AtomicBoolean cutOff;
        private boolean gap;

        GappedProducer(AtomicBoolean cutOff) {
            super(false, null, new ByteArraySerializer(), new ByteArraySerializer());
            this.cutOff = cutOff;
        }

        @Override
        public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
            Exception failure = gap || cutOff.get() ? new TimeoutException("Expired") : null;
            gap = cutOff.get();
            RecordMetadata saved = new RecordMetadata(new TopicPartition("topic", 0), 7, 0, 0, 0, 0);
            CompletableFuture.runAsync(() -> callback.onCompletion(saved, failure));
            return new CompletableFuture<>();
        }
    }

    @Test
    @KnownBug(value = "H24", failsWith = "the brokers that were asked", racy = true)
    void aBrokerThatKeepsDenyingATopicIsNotTheOnlyOneAsked() throws IOException {
        try (IgnorantBrokers brokers = new IgnorantBrokers();
                Log log = new KafkaLog(brokers.cluster(), "east")) {
            log.append(Topic.batch(1, 2), 0, new byte[1]);
            await().atMost(Duration.ofMinutes(1)).until(() -> brokers.asked.size() >= 5);
            brokers.asked.clear();

            await("the brokers that were asked")
                    .atMost(Duration.ofSeconds(8))
                    .untilAsserted(() -> assertThat(Set.copyOf(brokers.asked)).hasSize(2));
        }
    }

    /** Two brokers that know no topic, as one does whose metadata stands still. */
    private static final class IgnorantBrokers implements AutoCloseable {
        /** The port of each request for metadata. */
        final Queue<Integer> asked = new ConcurrentLinkedQueue<>();

        private final List<ServerSocket> listeners = new ArrayList<>();
        private final ExecutorService threads = Executors.newCachedThreadPool();

        IgnorantBrokers() throws IOException {
            for (int i = 0; i < 2; i++) {
                ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                listeners.add(listener);
                threads.submit(() -> {
                    while (true) {
                        Socket socket = listener.accept();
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

        private Void serve(Socket socket) throws IOException {
            try (socket) {
                DataInputStream in = new DataInputStream(socket.getInputStream());
                DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                while (true) {
                    ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                    RequestHeader header = RequestHeader.parse(request);
                    ResponseHeader head = header.toResponseHeader();
                    ApiMessage answer = answer(header, request, socket.getLocalPort());
                    byte[] reply = Utils.toArray(
                            RequestUtils.serialize(head.data(), head.headerVersion(), answer, header.apiVersion()));
                    out.writeInt(reply.length);
                    out.write(reply);
                }
            }
        }

        private ApiMessage answer(RequestHeader header, ByteBuffer request, int port) {
            if (header.apiKey() == ApiKeys.API_VERSIONS) {
                ApiVersionsResponseData versions = new ApiVersionsResponseData();
                Stream.of(ApiKeys.METADATA, ApiKeys.INIT_PRODUCER_ID)
                        .forEach(key -> versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
                return versions;
            }
            if (header.apiKey() == ApiKeys.INIT_PRODUCER_ID) {
                return new InitProducerIdResponseData().setProducerId(1);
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
            for (String topic : MetadataRequest.parse(new ByteBufferAccessor(request), header.apiVersion())
                    .topics()) {
                metadata.topics()
                        .add(new MetadataResponseTopic()
                                .setName(topic)
                                .setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
            }
            return metadata;
        }

        @Override
        public void close() throws IOException {
            for (ServerSocket listener : listeners) {
                listener.close();
            }
            threads.shutdown();
        }
    }
}
