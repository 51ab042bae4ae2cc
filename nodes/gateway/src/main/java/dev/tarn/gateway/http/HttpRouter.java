package dev.tarn.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tarn.gateway.arrow.ArrowStream;
import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.Login;
import dev.tarn.gateway.connection.ReplyBuffer;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.gateway.datasets.PermittedDatasets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import dev.tarn.security.Audit;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes one connection's HTTP requests, one at a time, to their calls, and encodes the answers. */
final class HttpRouter {
    private static final String STATUS_PATH = "/v1/status";
    private static final Pattern CALL_PATH = Pattern.compile(
            "/v1/(?:datasets/([^/]+)(?:/(get|list|changes|score|write|erase|cut|settings|versions|activate|abort|rollback|grow))?|get|groups/([^/]+)/(activate|rollback))");
    private static final Pattern ERASURE_PATH = Pattern.compile("/v1/datasets/([^/]+)/erasures/([0-9]{1,18})");
    private static final Map<HttpMethod, String> ON_A_DATASET =
            Map.of(HttpMethod.GET, "describe", HttpMethod.PUT, "define", HttpMethod.DELETE, "delete");

    private static final Set<String> CHANGE_NOTHING =
            Set.of("get", "list", "changes", "get_several", "score", "describe", "cut");

    private record Content(String type, Encoder encoder) {
        static Content json(Json.Content content) {
            return new Content(HttpReply.JSON, out -> Json.write(content, out));
        }
    }

    private interface Encoder {
        void writeTo(ReplyBuffer out) throws IOException;
    }

    private final SocketChannel channel;
    private final CallerSocket peer;
    private final GatewayResources resources;
    private final ReplyRoom room;
    private final ReplyRoom writeRoom;
    private final BufferBudget.Account readTree;
    private final BufferBudget.Account writeTree;
    private final Datasets datasets;
    private final Management catalog;
    private final BrowserGuard guard;
    private String call = "other";

    HttpRouter(
            SocketChannel channel,
            CallerSocket peer,
            GatewayResources resources,
            ReplyRoom room,
            ReplyRoom writeRoom,
            Datasets datasets,
            Management catalog,
            BrowserGuard guard) {
        this.catalog = catalog;
        this.channel = channel;
        this.peer = peer;
        this.resources = resources;
        this.room = room;
        this.writeRoom = writeRoom;
        // They never wait for the client, so they are never ended as slow.
        writeTree = resources.writeTrees.open(() -> 0, channel::close);
        readTree = resources.trees.open(() -> 0, channel::close);
        this.datasets = room.metered(datasets);
        this.guard = guard;
    }

    /** Decides who calls. Every request but those for static files passes through here. */
    Caller admit(HttpRequest head) {
        guard.check(head);
        return resources.keyring == null ? Caller.ANYONE : login(head).identify(resources.keyring);
    }

    private static Login login(HttpRequest head) {
        return Login.fromHeader(head.headers().get(HttpHeaderNames.AUTHORIZATION));
    }

    private Datasets permitted(HttpRequest head) {
        Keyring users = resources.keyring;
        return users == null ? datasets : new PermittedDatasets(datasets, users, () -> login(head));
    }

    /** Drops an answer about the catalog unless the caller still has the rights for which it was made. */
    private CompletableFuture<HttpReply> forSame(Caller caller, HttpRequest head, CompletableFuture<HttpReply> answer) {
        return answer.thenApply(reply -> {
            try {
                if (!admit(head).equals(caller)) {
                    throw new TarnException(
                            ErrorCode.UNAVAILABLE, "The user's rights changed during the call. Call again");
                }
                return reply;
            } catch (TarnException e) {
                reply.body().release();
                throw e;
            }
        });
    }

    /** Never fails: a failure has its answer too. */
    CompletableFuture<HttpReply> answer(HttpRequest head, byte[] body) {
        long startNanos = System.nanoTime();
        call = "other";
        return completedFuture(body)
                .thenCompose(content -> route(head, content))
                .handle((reply, thrown) -> {
                    TarnException failure = thrown == null ? null : TarnException.from(thrown);
                    resources.record("http", call, startNanos, failure);
                    return failure == null ? reply : HttpReply.error(failure);
                });
    }

    private CompletableFuture<HttpReply> route(HttpRequest head, byte[] body) {
        String path = path(head);
        StaticFile file = StaticFile.at(path);
        if (file != null) {
            guard.check(head);
            return onlyGet(head, () -> completedFuture(file.reply()));
        }
        Caller caller = admit(head);
        if (path.equals(STATUS_PATH)) {
            call = "status";
            return show(
                    caller,
                    head,
                    () -> catalog.overview(caller),
                    json -> new Content(HttpReply.JSON, out -> out.write(json)));
        }
        if (path.equals("/v1/datasets") || path.equals("/v1/datasets/")) {
            call = "datasets";
            return show(caller, head, new VersionCalls(catalog, caller)::datasets, Content::json);
        }
        Matcher match = CALL_PATH.matcher(path);
        if (!match.matches()) {
            Matcher erasure = ERASURE_PATH.matcher(path);
            if (erasure.matches()) {
                call = "erasure";
                return show(
                        caller,
                        head,
                        () -> new ErasureCalls(catalog, caller)
                                .status(erasure.group(1), Long.parseLong(erasure.group(2))),
                        Content::json);
            }
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "There is nothing at " + Inputs.quote(path) + "; see " + StaticFile.OPENAPI_PATH);
        }
        boolean ofGroup = match.group(3) != null;
        String dataset = match.group(ofGroup ? 3 : 1);
        String action = match.group(ofGroup ? 4 : 2);
        if ("versions".equals(action)) {
            call = action;
            return show(caller, head, () -> new VersionCalls(catalog, caller).versions(dataset), Content::json);
        }
        if (dataset != null && action == null) {
            if (!ON_A_DATASET.containsKey(head.method())) {
                return completedFuture(HttpReply.wrongMethod("GET, PUT, DELETE"));
            }
            call = ON_A_DATASET.get(head.method());
        } else if (head.method().equals(HttpMethod.POST)) {
            call = action == null ? "get_several" : ofGroup ? action + "_group" : action;
        } else {
            return completedFuture(HttpReply.wrongMethod("POST"));
        }
        Executor parser = resources.parserFor(body.length);
        BufferBudget.Account tree = CHANGE_NOTHING.contains(call) ? readTree : writeTree;
        long treeBytes = treeBytes(body);
        boolean hasRoom = tree.tryHold(treeBytes);
        CompletableFuture<Void> held = hasRoom
                ? completedFuture(null)
                : tree.awaitHold(treeBytes).whenCompleteAsync((_, _) -> {}, channel.eventLoop());
        Supplier<CompletableFuture<HttpReply>> attempt =
                () -> invoke(hasRoom ? caller : admit(head), dataset, parse(body), head, parser);
        boolean audited = !CHANGE_NOTHING.contains(call) && !call.equals("write");
        return held.thenComposeAsync(
                        _ -> audited ? Audit.ofRequest(caller, call, dataset, attempt) : attempt.get(), parser)
                .whenComplete((_, _) -> tree.hold(0));
    }

    /** About the most that the JSON takes once it is parsed. A call keeps that until it ends. */
    private static long treeBytes(byte[] json) {
        long bytes = json.length;
        for (byte character : json) {
            bytes += switch (character) {
                case '{' -> 160;
                case '[', ':' -> 64;
                case ',', '"' -> 32;
                default -> 0;
            };
        }
        return bytes;
    }

    private static JsonNode parse(byte[] body) {
        return body.length == 0 ? JsonNodeFactory.instance.objectNode() : Inputs.withBytes(Json.parse(body));
    }

    private CompletableFuture<HttpReply> invoke(
            Caller caller, String dataset, JsonNode body, HttpRequest head, Executor parser) {
        if (!CHANGE_NOTHING.contains(call)) {
            peer.refusalIfGone().ifPresent(gone -> {
                throw gone;
            });
        }
        boolean arrow = wantsArrow(head);
        Management catalog = CHANGE_NOTHING.contains(call) ? this.catalog : this.catalog.onBehalfOf(peer);
        HttpCalls calls = new HttpCalls(permitted(head));
        CatalogCalls changes =
                new CatalogCalls(catalog, datasets, caller, peer, head.headers().get(HttpHeaderNames.IF_MATCH));
        return switch (call) {
            case "get" -> read(() -> calls.get(dataset, body), get -> arrow ? arrow(List.of(get)) : Content.json(get));
            case "list" ->
                read(() -> calls.list(dataset, body), rows -> arrow ? arrow(List.of(rows)) : Content.json(rows));
            case "changes" -> follow(calls.changes(dataset, body));
            case "get_several" -> read(() -> calls.getSeveral(body), gets -> arrow ? arrow(gets) : several(gets));
            case "score" -> read(() -> calls.score(dataset, body), Content::json);
            case "erase" -> change(new ErasureCalls(catalog, caller).erase(dataset, body));
            case "settings" -> change(changes.set(dataset, body));
            case "cut" -> change(changes.cut(dataset, body));
            case "activate_group" -> change(new GroupCalls(catalog, caller).activate(dataset, body));
            case "rollback_group" -> change(new GroupCalls(catalog, caller).rollBack(dataset, body));
            case "activate" -> change(new VersionCalls(catalog, caller).activate(dataset, body));
            case "abort" -> change(new VersionCalls(catalog, caller).abort(dataset, body));
            case "grow" -> change(new VersionCalls(catalog, caller).grow(dataset, body));
            case "rollback" -> change(new VersionCalls(catalog, caller).rollBack(dataset, body));
            case "describe" -> forSame(caller, head, changes.describe(dataset));
            case "define" -> change(changes.define(dataset, body));
            case "delete" -> change(changes.delete(dataset, body));
            default -> change(calls.write(dataset, body, peer, writeRoom, parser));
        };
    }

    /** What has been saved must never be answered with a 4xx, so its reply asks for no room. */
    private static CompletableFuture<HttpReply> change(CompletableFuture<Json.Content> saved) {
        return saved.thenApply(content -> HttpReply.ok(Unpooled.wrappedBuffer(Json.write(content))));
    }

    private <T> CompletableFuture<HttpReply> read(Supplier<CompletableFuture<T>> fetch, Function<T, Content> content) {
        return room.run(0, () -> fetch.get().thenApplyAsync(result -> encode(content.apply(result)), room.encoder()));
    }

    private CompletableFuture<HttpReply> follow(ChangesCall call) {
        return read(call::fetch, changes -> new Content(HttpReply.JSON, out -> call.write(changes, out)))
                .exceptionallyComposeAsync(
                        thrown -> TarnException.from(thrown) instanceof ChangesCall.Cut
                                ? follow(call)
                                : CompletableFuture.failedFuture(thrown),
                        channel.eventLoop());
    }

    /** Answers a GET of something in the catalog. */
    private <T> CompletableFuture<HttpReply> show(
            Caller caller, HttpRequest head, Supplier<CompletableFuture<T>> fetch, Function<T, Content> content) {
        return onlyGet(head, () -> forSame(caller, head, read(fetch, content)));
    }

    private HttpReply encode(Content content) {
        ReplyBuffer body = new ReplyBuffer(channel.alloc(), resources.limits.replyBytes(), room::reserveSoFar);
        try {
            content.encoder().writeTo(body);
            room.reserve(body.size());
            return new HttpReply(HttpResponseStatus.OK, content.type(), "", body.take());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            body.truncate(0);
        }
    }

    /** One stream after another. */
    private Content arrow(List<GetDocument> gets) {
        return new Content(ArrowStream.MEDIA_TYPE, out -> {
            for (GetDocument get : gets) {
                get.writeArrow(out);
            }
        });
    }

    private static Content several(List<GetDocument> gets) {
        return Content.json(json -> {
            json.writeStartObject();
            json.writeArrayFieldStart("results");
            for (GetDocument get : gets) {
                get.writeTo(json);
            }
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    private static boolean wantsArrow(HttpRequest head) {
        return head.headers().getAll(HttpHeaderNames.ACCEPT).stream()
                .anyMatch(types -> types.contains(ArrowStream.MEDIA_TYPE));
    }

    private static CompletableFuture<HttpReply> onlyGet(
            HttpRequest head, Supplier<CompletableFuture<HttpReply>> reply) {
        return head.method().equals(HttpMethod.GET) ? reply.get() : completedFuture(HttpReply.wrongMethod("GET"));
    }

    private static String path(HttpRequest head) {
        try {
            return new QueryStringDecoder(head.uri()).path();
        } catch (IllegalArgumentException e) {
            throw Inputs.invalid("The path " + Inputs.quote(head.uri()) + " is not well formed");
        }
    }
}
