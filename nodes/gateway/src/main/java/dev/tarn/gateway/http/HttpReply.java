package dev.tarn.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tarn.client.ReadTrace;
import dev.tarn.gateway.connection.GatewayClock;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;

/**
 * An answer, by default in JSON.
 *
 * @param extraHeaders whole lines
 */
public record HttpReply(HttpResponseStatus status, String type, String extraHeaders, ByteBuf body) {
    static final String JSON = "application/json";

    /** A conflict for which HTTP has a status of its own. */
    public static final class Refusal extends TarnException {
        private static final long serialVersionUID = 1;

        private final int status;
        private final String name;

        public Refusal(HttpResponseStatus status, String name, String message) {
            super(ErrorCode.CONFLICT, message);
            this.status = status.code();
            this.name = name;
        }
    }

    /** The failure of a read whose caller asked for a trace. */
    static final class Traced extends TarnException {
        private static final long serialVersionUID = 1;

        private final transient ReadTrace trace;

        Traced(TarnException failure, ReadTrace trace) {
            super(failure.code(), failure.getMessage(), failure);
            this.trace = trace;
        }
    }

    HttpReply(HttpResponseStatus status, String extraHeaders, ByteBuf body) {
        this(status, JSON, extraHeaders, body);
    }

    static HttpReply ok(ByteBuf body) {
        return new HttpReply(HttpResponseStatus.OK, "", body);
    }

    static HttpReply error(TarnException failure) {
        String challenge =
                failure.code() == ErrorCode.UNAUTHENTICATED ? "www-authenticate: Basic realm=\"tarn\"\r\n" : "";
        HttpResponseStatus status = failure instanceof Refusal refusal
                ? HttpResponseStatus.valueOf(refusal.status)
                : status(failure.code());
        return new HttpReply(status, challenge, errorBody(failure));
    }

    static HttpReply wrongMethod(String allowed) {
        return new HttpReply(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "allow: " + allowed + "\r\n",
                errorBody(Inputs.invalid("This path takes " + allowed + " only")));
    }

    static ByteBuf proceed() {
        return Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", US_ASCII);
    }

    HttpReply with(String headers) {
        return new HttpReply(status, type, extraHeaders + headers, body);
    }

    ByteBuf encode(boolean keepAlive, boolean withBody) {
        String head = "HTTP/1.1 " + status + "\r\n"
                + "content-type: " + type + "\r\n"
                + "x-content-type-options: nosniff\r\n"
                + "content-length: " + body.readableBytes() + "\r\n"
                + "connection: " + (keepAlive ? "keep-alive" : "close") + "\r\n"
                + GatewayClock.headers()
                + extraHeaders + "\r\n";
        // A head on the heap would make Netty copy the body too.
        ByteBuf start = ByteBufUtil.writeAscii(ByteBufAllocator.DEFAULT, head);
        return Unpooled.wrappedBuffer(start, withBody ? body : body.clear());
    }

    /** Only codes that mean "nothing was written" may be a 4xx. */
    private static HttpResponseStatus status(ErrorCode code) {
        return switch (code) {
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CONFLICT -> HttpResponseStatus.CONFLICT;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case UNAVAILABLE, SESSION_AHEAD -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case CORRUPT, NEWER_FORMAT, INTERNAL, INTERRUPTED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    }

    private static ByteBuf errorBody(TarnException failure) {
        String code = failure instanceof Refusal refusal
                ? refusal.name
                : failure.code().name();
        return Unpooled.wrappedBuffer(Json.write(json -> {
            json.writeStartObject();
            writeError(code, failure.getMessage(), json);
            if (failure instanceof Traced traced) {
                GetDocument.writeTrace(traced.trace, json);
            }
            json.writeEndObject();
        }));
    }

    static void writeError(String code, String message, JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("error");
        json.writeStringField("code", code);
        json.writeStringField("message", message);
        json.writeEndObject();
    }
}
