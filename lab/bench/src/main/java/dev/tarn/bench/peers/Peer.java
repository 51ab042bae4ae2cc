package dev.tarn.bench.peers;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How to start and call a store that Tarn is compared with. Each of its servers has one core. */
interface Peer {
    String name();

    /** One server's command. The primary is the first copy of its shard, which may be this server. */
    ProcessBuilder server(int port, int primaryPort, Path dir) throws IOException;

    /** What a server prints once it is ready, if listening is not enough. */
    default String readyText(boolean primary) {
        return "";
    }

    /** A new connection, not yet open. */
    PeerConnection connection(@Nullable TrackedValues tracked);

    /** If not, the client writes to every copy. */
    default boolean replicates() {
        return false;
    }

    /** The size of each client's cache, which the servers keep right by tracking its keys; 0 for none. */
    default long cacheBytes() {
        return 0;
    }

    /** Null without TLS. */
    default @Nullable PeerCertificate certificate() {
        return null;
    }
}
