package dev.tarn.gateway.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * What a caller gave to prove who it is. It is looked up at each use, so that a change of rights holds at once.
 *
 * @param user may be left out, since a password names its user
 */
public record Login(@Nullable String user, String password) {
    public static final Login NONE = new Login(null, "");

    /** From HTTP's Authorization header. */
    public static Login fromHeader(@Nullable String header) {
        String[] words = String.valueOf(header).trim().split(" +", 2);
        if (words.length == 2 && words[0].equalsIgnoreCase("Bearer")) {
            return new Login(null, words[1]);
        }
        return words.length == 2 && words[0].equalsIgnoreCase("Basic") ? fromBasic(words[1]) : NONE;
    }

    private static Login fromBasic(String encoded) {
        try {
            String[] parts = new String(Base64.getDecoder().decode(encoded), UTF_8).split(":", 2);
            return parts.length == 2 ? new Login(parts[0], parts[1]) : NONE;
        } catch (IllegalArgumentException notBase64) {
            return NONE;
        }
    }

    /** Throws UNAUTHENTICATED. */
    public Caller identify(Keyring keyring) {
        return keyring.keys()
                .access()
                .withPassword(password)
                .or(() -> keyring.newestKeys().access().withPassword(password))
                .filter(caller -> user == null || user.equals(caller.name()))
                .orElseThrow(() -> new TarnException(
                        ErrorCode.UNAUTHENTICATED,
                        password.isEmpty() ? "Log in with a user's password" : "The user or password is wrong"));
    }

    /** Without the password. */
    @Override
    public String toString() {
        return "Login of " + user;
    }
}
