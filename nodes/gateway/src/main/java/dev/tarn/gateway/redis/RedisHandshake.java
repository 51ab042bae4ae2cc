package dev.tarn.gateway.redis;

import static dev.tarn.gateway.connection.Inputs.invalid;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.Login;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.PermittedDatasets;
import dev.tarn.protocol.TarnException;
import dev.tarn.security.Keyring;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The commands that stock clients send to set up and check a connection, and the state that they set. */
final class RedisHandshake {
    /** Clients choose features by this number. */
    private static final String REDIS_VERSION = "7.2.0";

    private static final String INFO = "# Server\r\nserver_name:tarn\r\nredis_version:" + REDIS_VERSION
            + "\r\nredis_mode:standalone\r\n# Persistence\r\nloading:0\r\n# Replication\r\nrole:master\r\n"
            + "# Cluster\r\ncluster_enabled:1\r\n";
    private static final Map<String, String> CONFIG = Map.of("save", "", "appendonly", "no", "databases", "1");
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final @Nullable Keyring keyring;
    private final RedisCluster cluster;
    private Login login = Login.NONE;
    private volatile String userName = "";
    private boolean resp3;
    private @Nullable String clientName;

    /** Without a keyring, nobody logs in. */
    RedisHandshake(@Nullable Keyring keyring, RedisCluster cluster) {
        this.cluster = cluster;
        this.keyring = keyring;
    }

    /** Those of the datasets that the connection's user may reach, whoever that is at the time. */
    Datasets permitted(Datasets datasets) {
        Keyring users = keyring;
        return users == null ? datasets : new PermittedDatasets(datasets, users, () -> login);
    }

    boolean awaitsLogin() {
        return keyring != null && login.equals(Login.NONE);
    }

    /** Throws on a secure cluster until the connection has logged in. */
    void requireLogin() {
        if (keyring != null) {
            login.identify(keyring);
        }
    }

    /** Empty on a plain cluster. */
    String userName() {
        return userName;
    }

    boolean resp3() {
        return resp3;
    }

    @Nullable
    Object answer(RedisCommand command) {
        return switch (command.name()) {
            case "HELLO" -> hello(command);
            case "AUTH" ->
                authenticate(
                        command.size() > 1 ? command.text(0) : "default", command.text(command.size() > 1 ? 1 : 0));
            case "PING" -> command.size() == 0 ? new Resp.Line("+PONG") : command.only();
            case "ECHO" -> command.only();
            case "SELECT" -> select(command);
            case "CLIENT" -> client(command);
            case "CONFIG" -> config(command);
            case "COMMAND" -> describeCommands(command);
            case "CLUSTER" -> cluster.answer(command);
            case "INFO" -> INFO;
            case "READONLY", "READWRITE" -> Resp.OK;
            default -> throw unknown(command.name());
        };
    }

    /** AUTH and HELLO both end here. */
    private Object authenticate(String user, String password) {
        if (keyring == null) {
            throw invalid("AUTH called without any password configured for the default user");
        }
        Login offered = new Login(user.equals("default") ? null : user, password);
        userName = offered.identify(keyring).name();
        login = offered;
        return Resp.OK;
    }

    private Object hello(RedisCommand command) {
        String version = command.size() == 0 ? (resp3 ? "3" : "2") : command.text(0);
        if (!version.equals("2") && !version.equals("3")) {
            return new Resp.Line("-NOPROTO unsupported protocol version");
        }
        int next = 1;
        while (next < command.size()) {
            switch (command.keyword(next++)) {
                case "AUTH" -> authenticate(command.text(next++), command.text(next++));
                case "SETNAME" -> clientName = Inputs.checkName(command.text(next++));
                default -> throw invalid("Syntax error in HELLO option " + Inputs.quote(command.text(next - 1)));
            }
        }
        requireLogin();
        resp3 = version.equals("3");
        return ImmutableMap.of(
                "server",
                "tarn",
                "version",
                REDIS_VERSION,
                "proto",
                resp3 ? 3 : 2,
                "id",
                id,
                "mode",
                "standalone",
                "role",
                "master",
                "modules",
                List.of());
    }

    private @Nullable Object client(RedisCommand command) {
        return switch (command.keyword(0)) {
            case "SETNAME" -> {
                clientName = Inputs.checkName(command.text(1));
                yield Resp.OK;
            }
            case "GETNAME" -> clientName;
            case "ID" -> id;
            case "SETINFO", "NO-EVICT", "NO-TOUCH", "CAPA" -> Resp.OK;
            default -> throw invalid("unknown subcommand " + Inputs.quote(command.text(0)));
        };
    }

    private static Object select(RedisCommand command) {
        if (!RedisCommand.text(command.only()).equals("0")) {
            throw invalid("DB index is out of range: name the dataset in the key, as DATASET:KEY");
        }
        return Resp.OK;
    }

    private static Object config(RedisCommand command) {
        if (!command.keyword(0).equals("GET")) {
            throw unknown("CONFIG " + command.keyword(0));
        }
        List<String> names = command.from(1).stream().map(RedisCommand::text).toList();
        return Maps.filterKeys(CONFIG, names::contains);
    }

    private static Object describeCommands(RedisCommand command) {
        if (command.size() > 0) {
            throw invalid("unknown subcommand " + Inputs.quote(command.text(0)));
        }
        return Arrays.stream(RedisVerb.values()).map(RedisVerb::describe).toList();
    }

    private static TarnException unknown(String name) {
        return invalid(
                "unknown command " + Inputs.quote(name) + ": Tarn supports GET, MGET, EXISTS, HGET, HMGET, HGETALL,"
                        + " SET, MSET, HSET, HDEL, DEL, TARN.MGET, TARN.SCORE, TARN.LAG and TARN.SESSION");
    }
}
