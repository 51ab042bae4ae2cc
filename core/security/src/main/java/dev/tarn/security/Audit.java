package dev.tarn.security;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.TarnException;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each change that a user asks for, other than a streamed write. One line comes before the change is tried, so that a crash hides
 * nothing, and one has its outcome. No line has a key or a row.
 */
public final class Audit {
    private static final Logger LOG = LoggerFactory.getLogger(Audit.class);
    /** A caller's text must not pass for a line or a field of the log. */
    private static final CharMatcher UNSAFE =
            CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("=\"")).negate();

    private Audit() {}

    /** For a gateway, whose own calls to the controllers don't name the user. The attempt includes the check of rights. */
    public static <T> CompletableFuture<T> ofRequest(
            Caller caller, String change, String dataset, Supplier<CompletableFuture<T>> attempt) {
        return caller.equals(Caller.ANYONE)
                ? attempt.get()
                : logged(caller, line(change, dataset), attempt, unused -> "done");
    }

    /** For any call of Tarn's protocol. The attempt includes the check of rights. */
    public static CompletableFuture<Reply> ofCall(
            Caller caller,
            Call call,
            LongFunction<@Nullable String> datasetNames,
            Supplier<CompletableFuture<Reply>> attempt) {
        String change = caller.isNode() ? null : describe(call, datasetNames);
        return change == null
                ? attempt.get()
                : logged(
                        caller,
                        change,
                        attempt,
                        reply -> reply.hasFailure() ? reply.getFailure().getCode() : "done");
    }

    private static <T> CompletableFuture<T> logged(
            Caller caller, String change, Supplier<CompletableFuture<T>> attempt, Function<T, String> outcome) {
        log(caller, change, "asked");
        try {
            return attempt.get()
                    .whenComplete((result, failure) -> log(
                            caller,
                            change,
                            failure == null
                                    ? outcome.apply(result)
                                    : TarnException.from(failure).code().name()));
        } catch (RuntimeException e) {
            log(caller, change, TarnException.from(e).code().name());
            throw e;
        }
    }

    private static void log(Caller caller, String change, String outcome) {
        LOG.info("user={} {} outcome={}", caller.name(), change, outcome);
    }

    /** Null for a call that is no change. */
    static @Nullable String describe(Call call, LongFunction<@Nullable String> names) {
        LongFunction<String> name = id -> Objects.requireNonNullElse(names.apply(id), Long.toHexString(id));
        return switch (call.getKindCase()) {
            case COMMAND -> describe(call.getCommand());
            case ERASE ->
                line("erase", name.apply(call.getErase().getDatasetId())) + " keys="
                        + call.getErase().getKeys().getPrintsCount();
            case TAKE_OVER_LEDGER ->
                line("take_over_ledger", name.apply(call.getTakeOverLedger().getDatasetId()));
            case RECOVER_ERASURES -> line("recover_erasures", name.apply(call.getRecoverErasures()));
            case OVERRIDE_GUARD -> line("override_guard", "");
            default -> null;
        };
    }

    private static @Nullable String describe(Command command) {
        String line = line(command.getActionCase().name().toLowerCase(Locale.ROOT), command.getDataset());
        FieldDescriptor action = Command.getDescriptor()
                .findFieldByNumber(command.getActionCase().getNumber());
        return switch (command.getActionCase()) {
            // Writers and readers send these by themselves, as a part of their work.
            case OPEN_STREAM, TAKE_IDS, CARRY_IDS, TAKE_EVENT_TIMES, PIN_CUT, TOUCH_PUSH, HOLD_VERSION -> null;
            case DRAIN_REGION, DRAIN_SERVER, REMOVE_SERVER, SET_QUOTA, SET_REPLICAS, SET_SETTINGS, GROW_TO ->
                line + " with="
                        + safe(TextFormat.printer()
                                .emittingSingleLine(true)
                                .printFieldToString(action, command.getField(action))
                                .replace(": ", ":")
                                .replaceAll("\"| ?([{}]) ?", "$1")
                                .strip()
                                .replace(' ', ','));
            default -> line;
        };
    }

    private static String line(String change, String dataset) {
        return "change=" + change + (dataset.isEmpty() ? "" : " dataset=" + safe(dataset));
    }

    private static String safe(String text) {
        return UNSAFE.replaceFrom(Ascii.truncate(text, 300, "..."), '_');
    }
}
