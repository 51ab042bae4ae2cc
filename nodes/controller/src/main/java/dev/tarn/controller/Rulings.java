package dev.tarn.controller;

import dev.tarn.proto.ControlRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.Ruling;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Turns requests into results in the control log. Each dataset, and the cluster, has one result on its way at a time, and the requests
 * that come meanwhile share the next. If another controller's result gets there first, the rules run again. For the loop's thread.
 */
final class Rulings {
    private static final long PATIENCE_MS = 15_000;
    private static final int REQUEST_BYTES_AT_ONCE = 1 << 20;

    private final Loop loop;
    private final ControlLog log;

    /** A subject is here while a result about it is on its way. */
    private final Map<String, Deque<Request>> waiting = new HashMap<>();

    private record Request(ControlRecord record, long deadlineMs, CompletableFuture<Long> done) {}

    Rulings(Loop loop, ControlLog log) {
        this.loop = loop;
        this.log = log;
    }

    /** Completes with the offset after the result, or fails with the rules' refusal. */
    CompletableFuture<Long> decide(ControlRecord record) {
        // The rules must not see an older state than the sender did.
        return record.getCommand().getSeen().getNextOffset() > log.state().getNextOffset()
                ? log.catchUp().thenCompose(_ -> enqueue(record))
                : enqueue(record);
    }

    private CompletableFuture<Long> enqueue(ControlRecord record) {
        Request request = new Request(record, loop.nowMs() + PATIENCE_MS, new CompletableFuture<>());
        String subject = Ruling.subject(log.state(), record);
        boolean idle = !waiting.containsKey(subject);
        Deque<Request> queue = waiting.computeIfAbsent(subject, _ -> new ArrayDeque<>());
        queue.add(request);
        if (idle) {
            ruleOn(subject, queue);
        }
        return request.done();
    }

    private void ruleOn(String subject, Deque<Request> queue) {
        Ruling ruling = new Ruling(log.state());
        List<Request> batch = new ArrayList<>();
        Map<Integer, TarnException> refusals = new HashMap<>();
        for (long bytes = 0; !queue.isEmpty() && bytes < REQUEST_BYTES_AT_ONCE && !ruling.makesVersion(); ) {
            Request request = queue.remove();
            bytes += request.record().getSerializedSize();
            try {
                ruling.add(request.record());
            } catch (RuntimeException refusal) {
                refusals.put(batch.size(), TarnException.from(refusal));
            }
            batch.add(request);
        }
        log.save(ruling.record()).whenComplete((saved, failure) -> {
            if (failure != null) {

                fail(batch, failure);
                expire(queue, new TarnException(ErrorCode.UNAVAILABLE, "The control log saves nothing now"));
            } else if (saved.rejection() != null) {
                batch.reversed().forEach(queue::addFirst);
                expire(queue, saved.rejection());
            } else {
                refusals.forEach((index, refusal) -> batch.get(index).done().completeExceptionally(refusal));
                batch.forEach(request -> request.done().complete(saved.nextOffset()));
            }
            if (queue.isEmpty()) {
                waiting.remove(subject);
            } else {
                ruleOn(subject, queue);
            }
        });
    }

    private void expire(Deque<Request> queue, TarnException cause) {
        while (!queue.isEmpty() && queue.element().deadlineMs() <= loop.nowMs()) {
            queue.remove().done().completeExceptionally(cause);
        }
    }

    private static void fail(List<Request> batch, Throwable failure) {
        batch.forEach(request -> request.done().completeExceptionally(failure));
    }
}
