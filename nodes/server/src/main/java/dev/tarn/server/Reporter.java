package dev.tarn.server;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.LogTurn;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the region's active controller how the server stands: regularly, and soon after each change. */
final class Reporter {
    private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);

    /** Lets a burst of changes share one report. */
    private static final long GATHER_MS = 10;

    /** A report lists every replica, so many that change together must share more. */
    private static final long LONGEST_GATHER_MS = 250;

    private static final long TIMEOUT_MS = 2_000;

    private final Activity activity;
    private final Transport transport;
    private final Supplier<String> controller;
    private final Supplier<ServerReport> report;
    private final LogTurn logTurn;
    private boolean due;
    private int replicas;
    private @Nullable String refusal;

    /** {@code controller} gives an address, or an empty string while none is known. */
    Reporter(
            Activity activity,
            Transport transport,
            Supplier<String> controller,
            Supplier<ServerReport> report,
            LogTurn logTurn) {
        this.logTurn = logTurn;
        this.activity = activity;
        this.transport = transport;
        this.controller = controller;
        this.report = report;
    }

    void start() {
        activity.repeat(States.REPORT_MS, this::send);
    }

    void sendSoon() {
        if (!due) {
            due = true;
            activity.after(Math.clamp(2L * replicas, GATHER_MS, LONGEST_GATHER_MS), () -> {
                due = false;
                send();
            });
        }
    }

    /** A report that is lost needs no retry, since the next one says it all again. */
    private void send() {
        Call call = Call.newBuilder().setReport(report.get()).build();
        replicas = call.getReport().getReplicasCount();
        String address = controller.get();
        if (!address.isEmpty()) {
            activity.when(transport.call(address, call, TIMEOUT_MS), this::answered, this::failed);
        }
    }

    private void answered(Reply reply) {
        refusal = null;
        logTurn.grant(reply.getLogBytesPerSecond());
    }

    private void failed(TarnException failure) {
        if (failure.code() == ErrorCode.CONFLICT) {
            if (refusal == null) {
                LOG.warn("The controller refuses this server: {}", failure.getMessage());
            }
            refusal = "The controller refuses it: " + failure.getMessage();
        }
    }

    /** Why the controller takes no report from this server, if it has said so. */
    Optional<String> refusal() {
        return Optional.ofNullable(refusal);
    }
}
