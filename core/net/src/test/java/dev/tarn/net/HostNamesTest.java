package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static final String HOST = "server-1.east";

    private final Map<String, InetAddress> jvmCache = new HashMap<>();
    private InetAddress address;

    @Test
    void aNewAddressIsFoundWithinASecondThoughTheJvmRemembersTheOld() throws UnknownHostException {
        HostNames.Lookup jvm = name -> jvmCache.computeIfAbsent(name, unused -> address);
        for (int second = 0; second <= 30; second++) {
            address = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) second});
            assertThat(HostNames.current(jvm, HOST, second)).isEqualTo(address);
        }
        assertThat(jvmCache.keySet()).allMatch(HOST::equalsIgnoreCase);
    }

    @Test
    void aResolverThatMindsCaseIsAskedForTheNameAsItIs() throws UnknownHostException {
        HostNames.Lookup strict = name -> {
            if (!name.equals(HOST)) {
                throw new UnknownHostException(name);
            }
            return InetAddress.getLoopbackAddress();
        };
        assertThat(HostNames.current(strict, HOST, 5)).isEqualTo(InetAddress.getLoopbackAddress());
    }
}
