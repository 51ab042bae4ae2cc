package dev.tarn.broker;

import com.google.common.collect.Maps;
import dev.tarn.proto.StreamRecord;
import dev.tarn.security.Caller;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.jspecify.annotations.Nullable;

/** Has Kafka enforce {@link LogRights}, so that there are no ACLs to keep in step with them. */
public final class LogAuthorizer implements Authorizer {
    /** Static, because Kafka makes its authorizers from a class name. A process runs one log node. */
    private static volatile @Nullable LogRights installed;

    /** Kafka asks for the right to append on the thread that then appends, but doesn't hand the caller on. */
    private static final ThreadLocal<String> APPENDING_USER = ThreadLocal.withInitial(() -> "");

    private static final ThreadLocal<Optional<Caller>> APPENDING_CALLER = ThreadLocal.withInitial(Optional::empty);

    private final LogRights rights = Objects.requireNonNull(installed);

    static void install(LogRights rights) {
        installed = rights;
    }

    /** Whose append this thread serves. Empty for a node, and on a cluster without users. */
    static String appendingUser() {
        return APPENDING_USER.get();
    }

    /** Whether this thread appends a restore's marks or ids for a user. Those are no writes, and a restore may be the cure for a refusal of writes. */
    static boolean appendsAdminsNotes(TopicPartition partition, MemoryRecords records) {
        return Optional.ofNullable(installed)
                .filter(_ -> !appendingUser().isEmpty())
                .flatMap(rights -> APPENDING_CALLER.get().filter(user -> rights.isAdmin(user, partition)))
                .filter(_ -> LostOffsets.areAll(records, StreamRecord::hasHeartbeat))
                .isPresent();
    }

    /** Why the caller that this thread serves may not append these records, if there is a reason. */
    static Optional<String> objection(TopicPartition partition, MemoryRecords records) {
        return Optional.ofNullable(installed)
                .filter(_ -> !appendingUser().isEmpty())
                .flatMap(rights -> rights.objection(partition, records, () -> appendsAdminsNotes(partition, records)));
    }

    @Override
    public List<AuthorizationResult> authorize(AuthorizableRequestContext request, List<Action> actions) {
        Caller caller = rights.caller(request).orElse(null);
        String user = caller == null ? request.principal().getName() : caller.isNode() ? "" : caller.name();
        APPENDING_USER.set(request.requestType() == ApiKeys.PRODUCE.id ? user : "");
        APPENDING_CALLER.set(Optional.ofNullable(caller));
        return actions.stream()
                .map(action -> rights.allow(caller, request, action)
                        ? AuthorizationResult.ALLOWED
                        : AuthorizationResult.DENIED)
                .toList();
    }

    @Override
    public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo server) {
        return Maps.toMap(server.endpoints(), _ -> CompletableFuture.completedFuture(null));
    }

    @Override
    public List<? extends CompletionStage<AclCreateResult>> createAcls(
            AuthorizableRequestContext request, List<AclBinding> bindings) {
        throw noAcls();
    }

    @Override
    public List<? extends CompletionStage<AclDeleteResult>> deleteAcls(
            AuthorizableRequestContext request, List<AclBindingFilter> filters) {
        throw noAcls();
    }

    @Override
    public Iterable<AclBinding> acls(AclBindingFilter filter) {
        return List.of();
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}

    private static InvalidRequestException noAcls() {
        return new InvalidRequestException("Tarn's log has no ACLs. Set rights with `tarn security user`");
    }
}
