package dev.tarn.security;

import com.google.common.collect.Comparators;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of one node or user, read again every second so that they can be replaced while the process runs. It also
 * ends the connections of peers whose certificates have expired or been withdrawn. Thread-safe.
 */
public final class Keyring {
    private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);
    private static final String NODE_KEY_VARIABLE = "TARN_NODE_KEY";
    private static final Map<SecurityConfig, Keyring> OPEN = new ConcurrentHashMap<>();
    /** By their files alone, since Kafka's connections have a keyring of their own. */
    private static final Set<Path> REQUIRING_ROLES = ConcurrentHashMap.newKeySet();

    /** The same for the nodes that have yet to hear whether their cluster requires them. */
    private static final Set<Path> PRESUMING_ROLES = ConcurrentHashMap.newKeySet();

    private static final ScheduledExecutorService RELOADER =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("tarn-keys")
                    .build());

    private final SecurityConfig config;
    private final SecurityFolder folder;
    private final Map<SSLEngine, Consumer<SSLEngine>> watched =
            new MapMaker().weakKeys().makeMap();
    /** Of the watched. Judging all of 2,000 connections took a server's core for 3 ms in each second. */
    private final Set<SSLEngine> unjudged =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    /** Until then, and while the keys stay the same, each certificate that was accepted still counts. */
    private Instant judgedUntil = Instant.MAX;

    private volatile Keys keys;
    private volatile long usersChangedMs;
    private String loadedText = "";
    private String lastProblem = "";

    private Keyring(SecurityConfig config) {
        this.config = config;
        folder = new SecurityFolder(Path.of(config.dir()));
        keys = load(null);
    }

    /** Shared by all callers in the process. Throws if the files can't be used. */
    public static Keyring of(SecurityConfig config) {
        return OPEN.computeIfAbsent(config, unused -> {
            Keyring keyring = new Keyring(config);
            RELOADER.scheduleWithFixedDelay(keyring::reload, 1, 1, TimeUnit.SECONDS);
            return keyring;
        });
    }

    public Keys keys() {
        return keys;
    }

    /** Throws if the files were made for another cluster. */
    public void requireCluster(String clusterId) {
        AuthorityName.requireCluster(keys.authorities(), clusterId, config.dir());
    }

    /** From now on this node gives no rights to a node's certificate that states no role, and closes such connections. */
    public void requireStatedRoles() {
        if (REQUIRING_ROLES.add(ownFile())) {
            OPEN.values().forEach(Keyring::reload);
        }
    }

    /** While this holds, the same goes for this node's callers. Its own calls go on, since one of those may show that an upgrade is running. */
    public void presumeStatedRoles(boolean presumed) {
        if (presumed ? PRESUMING_ROLES.add(ownFile()) : PRESUMING_ROLES.remove(ownFile())) {
            OPEN.values().forEach(Keyring::reload);
        }
    }

    /** Calls {@code close} once the peer no longer counts. If that refers to the engine, call {@link #forget} too. */
    public void watch(SSLEngine engine, Consumer<SSLEngine> close) {
        watched.put(engine, close);
        unjudged.add(engine);
    }

    public void forget(SSLEngine engine) {
        watched.remove(engine);
        unjudged.remove(engine);
    }

    /** The keys after another look at the files, if the list of users has changed. For a password that may be newer than them. */
    public Keys newestKeys() {
        if (folder.access().toFile().lastModified() != usersChangedMs) {
            reload();
        }
        return keys;
    }

    private synchronized void reload() {
        long changedMs = folder.access().toFile().lastModified();
        Keys latest = keys;
        try {
            latest = load(keys);
            lastProblem = "";
        } catch (RuntimeException e) {
            if (!e.toString().equals(lastProblem)) {
                LOG.warn("Keeping the earlier keys and users. {}", e.getMessage());
            }
            lastProblem = e.toString();
        }
        // First, so that a peer with a newer certificate at hand reconnects rather than being refused.
        if (!latest.equals(keys) || judgedUntil.isBefore(Instant.now())) {
            unjudged.addAll(watched.keySet());
            judgedUntil = Instant.MAX;
        }
        boolean sparesCalls = PRESUMING_ROLES.contains(ownFile()) && !REQUIRING_ROLES.contains(ownFile());
        for (SSLEngine engine : unjudged) {
            if (!sparesCalls || !engine.getUseClientMode()) {
                closeUnlessAccepted(engine, latest);
            }
        }
        keys = latest;
        usersChangedMs = changedMs;
    }

    private void closeUnlessAccepted(SSLEngine engine, Keys latest) {
        try {
            X509Certificate peer = (X509Certificate) engine.getSession().getPeerCertificates()[0];
            // First, so that an authority that expires in between is not overlooked.
            Instant nextExpiry = latest.nextExpiry(peer);
            if (latest.holderOf(peer).isEmpty()) {
                Optional.ofNullable(watched.remove(engine)).ifPresent(close -> close.accept(engine));
            } else {
                judgedUntil = Comparators.min(judgedUntil, nextExpiry);
            }
            unjudged.remove(engine);
        } catch (SSLPeerUnverifiedException stillShakingHands) {
            // The handshake checks for itself.
        } catch (RuntimeException e) {
            LOG.warn("Can't check a connection's certificate", e);
        }
    }

    private Path ownFile() {
        String elsewhere = config.isNode() ? System.getenv(NODE_KEY_VARIABLE) : null;
        return elsewhere == null ? folder.identity(config.name(), config.isNode()) : Path.of(elsewhere);
    }

    private void check(Keys loaded) {
        X509Certificate own = loaded.own().certificate();
        if (Keys.hasExpired(own)) {
            throw new TarnException(
                    ErrorCode.UNAUTHENTICATED,
                    "The certificate of " + config.name() + " expired at "
                            + own.getNotAfter().toInstant() + ". Make another with: tarn security renew "
                            + config.name());
        }
        AuthorityName.clusterOf(own)
                .ifPresent(cluster -> AuthorityName.requireCluster(loaded.authorities(), cluster, config.dir()));
    }

    private Keys load(@Nullable Keys earlier) {
        try {
            String own = SecurityFolder.readSecret(ownFile());
            String trusted = Files.readString(folder.trusted());
            String users = config.isNode() ? Files.readString(folder.access()) : "";
            boolean requiresRoles = REQUIRING_ROLES.contains(ownFile()) || PRESUMING_ROLES.contains(ownFile());
            String text = own + trusted + users + requiresRoles + REQUIRING_ROLES.contains(ownFile());
            if (earlier != null && text.equals(loadedText)) {
                return earlier;
            }
            Access access = config.isNode() ? Access.parse(users).withGateways(config.gateways()) : Access.NO_USERS;
            Keys loaded = new Keys(
                    Identity.parse(own),
                    Pem.certificates(trusted),
                    requiresRoles ? access.withStatedRolesOnly() : access);
            check(loaded);
            loadedText = text;
            return loaded;
        } catch (NoSuchFileException e) {
            String hint = config.isNode()
                    ? "`tarn security init` makes a node's files"
                    : "choose another user with --user or TARN_USER";
            throw new TarnException(
                    ErrorCode.UNAUTHENTICATED,
                    "The cluster is secure, and " + config.name() + " lacks the file " + e.getFile() + "; " + hint);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new TarnException(
                    ErrorCode.INVALID, "Can't use the files of " + config.name() + " in " + config.dir() + ": " + e, e);
        }
    }
}
