package dev.tarn.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The API's description and the status page. They say nothing about a cluster, so anyone may have them. */
record StaticFile(String type, byte[] content) {
    static final String OPENAPI_PATH = "/v1/openapi.json";

    /** Trusted types make the browser refuse any string as markup, should the page's script ever try. */
    private static final String HEADERS = "cache-control: no-cache\r\n"
            + "content-security-policy: default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'\r\n";

    private static final Map<String, StaticFile> BY_PATH = Map.ofEntries(
            Map.entry(OPENAPI_PATH, load("openapi.json", "application/json")),
            Map.entry("/", load("page/index.html", "text/html; charset=utf-8")),
            Map.entry("/icon.svg", load("page/icon.svg", "image/svg+xml")),
            Map.entry("/status.css", load("page/status.css", "text/css; charset=utf-8")),
            script("status.js"),
            script("dom.js"),
            script("format.js"),
            script("chart.js"),
            script("api.js"));

    static @Nullable StaticFile at(String path) {
        return BY_PATH.get(path);
    }

    HttpReply reply() {
        return new HttpReply(HttpResponseStatus.OK, type, HEADERS, Unpooled.wrappedBuffer(content));
    }

    private static Map.Entry<String, StaticFile> script(String name) {
        return Map.entry("/" + name, load("page/" + name, "text/javascript; charset=utf-8"));
    }

    private static StaticFile load(String name, String type) {
        try (InputStream in = Objects.requireNonNull(StaticFile.class.getResourceAsStream(name))) {
            return new StaticFile(type, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
