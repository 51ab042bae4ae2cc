package dev.tarn.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The users, their rights, and which of their credentials still count. It holds no secret. Immutable. */
public final class Access {
    static final Access NO_USERS = new Access(Map.of());

    private static final int FORMAT = 1;
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** Its credentials are oldest first. */
    public record User(Rights rights, List<Credential> credentials) {}

    /** A certificate and a password that were made together. Passwords are random, so a fast hash is enough. */
    public record Credential(String id, String passwordSha256) {}

    record Document(int format, Map<String, User> users) {}

    private final SortedMap<String, User> users;
    /** Null once a certificate must state its role. */
    private final @Nullable Set<String> gateways;

    private final Map<Subject, Caller> bySubject = new HashMap<>();
    private final Map<String, Caller> byPassword = new HashMap<>();

    Access(Map<String, User> users) {
        this(users, Set.of());
    }

    private Access(Map<String, User> users, @Nullable Set<String> gateways) {
        this.gateways = gateways;
        this.users = Collections.unmodifiableSortedMap(new TreeMap<>(users));
        users.forEach((name, user) -> {
            Caller caller = new Caller(name, false, user.rights());
            for (Credential credential : user.credentials()) {
                bySubject.put(new Subject(name, false, credential.id()), caller);
                byPassword.put(credential.passwordSha256(), caller);
            }
        });
    }

    static Access parse(String text) throws JsonProcessingException {
        JsonNode root = JSON.readTree(text);
        if (root.path("format").asInt() != FORMAT) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    SecurityFolder.ACCESS + " is not in format " + FORMAT + ", which this Tarn reads");
        }
        return new Access(JSON.treeToValue(root, Document.class).users());
    }

    /** Until the upgrade has ended, a node's certificate that states no role is a gateway's if it has one of these names. */
    Access withGateways(Set<String> names) {
        return new Access(users, names);
    }

    /** A node's certificate that states no role counts as withdrawn, since it may be that of a gateway which no file names. */
    Access withStatedRolesOnly() {
        return new Access(users, null);
    }

    String toJson() throws JsonProcessingException {
        return JSON.writerWithDefaultPrettyPrinter().writeValueAsString(new Document(FORMAT, users)) + "\n";
    }

    public SortedMap<String, User> users() {
        return users;
    }

    /** The holder of a certificate that TLS has verified. Empty if it has been withdrawn. */
    public Optional<Caller> withSubject(String distinguishedName) {
        return Subject.parse(distinguishedName)
                .map(subject -> subject.isNode() ? node(subject) : bySubject.get(subject));
    }

    private @Nullable Caller node(Subject subject) {
        if (subject.statesRole()) {
            return new Caller(subject.name(), !subject.isGateway(), Rights.ALL);
        }
        return gateways == null ? null : new Caller(subject.name(), !gateways.contains(subject.name()), Rights.ALL);
    }

    public Optional<Caller> withPassword(String password) {
        return Optional.ofNullable(byPassword.get(hash(password)));
    }

    static String hash(String password) {
        return Hashing.sha256().hashString(password, UTF_8).toString();
    }
}
