package dev.tarn.controller;

import dev.tarn.proto.Command;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Region;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller's right to decide for its region. The fold rejects its decisions once another has claimed the region. */
final class Term {
    private static final Logger LOG = LoggerFactory.getLogger(Term.class);
    private static final long RETRY_MS = 500;

    private final String region;
    private final long number;
    private final Loop loop;
    private final ControlLog log;
    private final Set<Object> running = new HashSet<>();

    Term(String region, long number, Loop loop, ControlLog log) {
        this.region = region;
        this.number = number;
        this.loop = loop;
        this.log = log;
    }

    String region() {
        return region;
    }

    long number() {
        return number;
    }

    boolean current() {
        Region recorded = log.state().getRegionsOrDefault(region, Region.getDefaultInstance());
        return log.following() && recorded.getTerm() == number;
    }

    /** Appends a command that counts only in this term, and only if its target is as this controller sees it. */
    CompletableFuture<Long> command(Command.Builder command) {
        return log.append(ControlFold.record(command.setTermRegion(region)
                .setTerm(number)
                .setSeen(Lineage.position(log.state()))
                .build()));
    }

    CompletableFuture<Long> decide(Decision.Builder decision) {
        return log.append(
                ControlFold.record(decision.setRegion(region).setTerm(number).build()));
    }

    /** Starts a job unless an equal one is running or has just failed. Callers ask again while it is needed. */
    void once(Object job, Supplier<CompletableFuture<?>> start) {
        if (running.add(job)) {
            start.get()
                    .whenCompleteAsync(
                            (result, failure) -> {
                                if (failure == null) {
                                    running.remove(job);
                                } else {
                                    LOG.debug(
                                            "Will retry {}: {}",
                                            job,
                                            TarnException.from(failure).getMessage());
                                    loop.schedule(RETRY_MS, () -> running.remove(job));
                                }
                            },
                            loop);
        }
    }
}
