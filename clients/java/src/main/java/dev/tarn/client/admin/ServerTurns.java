package dev.tarn.client.admin;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Lets jobs that each need several servers run at once, as many as every server has room for. Thread-safe. */
final class ServerTurns {
    private record Waiter(List<String> servers, CompletableFuture<Void> turn) {}

    private final int perServer;
    /** Jobs that fail at once would otherwise start each other, ever deeper in the stack. */
    private final Executor starts = MoreExecutors.newSequentialExecutor(Runnable::run);

    private final Multiset<String> running = HashMultiset.create();
    /** Each under one server that is full. */
    private final Map<String, Queue<Waiter>> waiting = new HashMap<>();

    ServerTurns(int perServer) {
        this.perServer = perServer;
    }

    <T> CompletableFuture<T> run(List<String> servers, Supplier<CompletableFuture<T>> job) {
        Waiter waiter = new Waiter(servers, new CompletableFuture<>());
        if (admit(waiter)) {
            waiter.turn().complete(null);
        }
        return waiter.turn()
                .thenCompose(unused -> job.get())
                .whenComplete((result, failure) -> release(servers)
                        .forEach(next -> starts.execute(() -> next.turn().complete(null))));
    }

    private synchronized boolean admit(Waiter waiter) {
        for (String server : waiter.servers()) {
            if (running.count(server) >= perServer) {
                waiting.computeIfAbsent(server, unused -> new ArrayDeque<>()).add(waiter);
                return false;
            }
        }
        running.addAll(waiter.servers());
        return true;
    }

    private synchronized List<Waiter> release(List<String> servers) {
        servers.forEach(running::remove);
        List<Waiter> admitted = new ArrayList<>();
        for (String server : servers) {
            Queue<Waiter> queue = waiting.getOrDefault(server, new ArrayDeque<>());
            while (!queue.isEmpty() && running.count(server) < perServer) {
                Waiter next = queue.remove();
                if (admit(next)) {
                    admitted.add(next);
                }
            }
        }
        return admitted;
    }
}
