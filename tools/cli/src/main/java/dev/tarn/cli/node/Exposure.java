package dev.tarn.cli.node;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.net.InetAddress;
import java.net.UnknownHostException;
import picocli.CommandLine.Option;

/** Keeps a command that listens from letting strangers in unasked. */
public final class Exposure {
    @Option(
            names = "--insecure",
            description = "Listen beyond loopback without certificates. Whoever can reach the node can read and change"
                    + " all data.")
    boolean insecure;

    public void check(ClusterConfig cluster, NodeConfig node) throws UnknownHostException {
        if (cluster.security() == null
                && !insecure
                && !InetAddress.getByName(node.listen()).isLoopbackAddress()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    node.name() + " would listen on " + node.listen() + " without TLS or authentication. "
                            + "Make certificates with `tarn security init`, or start it with --insecure");
        }
    }
}
