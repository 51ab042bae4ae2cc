package dev.tarn.protocol.runtime;

import com.google.common.base.Ascii;
import java.net.UnknownHostException;

/**
 * The JVM keeps a name's address for 30 s, which would hide a node that has returned at a new one, and an application's
 * settings are not Tarn's to change. But it keeps each spelling apart, and host names ignore case. So each second has its own.
 */
public final class FreshNames {
    private static final int SPELLINGS = 32;

    /** May block. */
    public interface Resolver<T> {
        T resolve(String host) throws UnknownHostException;
    }

    private FreshNames() {}

    public static <T> T lookUp(Resolver<T> resolver, String host, long second) throws UnknownHostException {
        char[] spelling = host.toCharArray();
        int flips = Math.floorMod(second, SPELLINGS);
        for (int i = 0; i < spelling.length; i++) {
            if (Ascii.isLowerCase(spelling[i])) {
                spelling[i] = flips % 2 == 1 ? Ascii.toUpperCase(spelling[i]) : spelling[i];
                flips /= 2;
            }
        }
        try {
            return resolver.resolve(new String(spelling));
        } catch (UnknownHostException mayMindCase) {
            return resolver.resolve(host);
        }
    }
}
