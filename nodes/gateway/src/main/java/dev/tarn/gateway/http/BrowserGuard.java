package dev.tarn.gateway.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Locale;

/**
 * Keeps a web page from another site from using the gateway through its visitor's browser.
 *
 * @param loopback whether the gateway listens on loopback alone
 * @param ownHost the gateway's host in the cluster file
 */
public record BrowserGuard(boolean loopback, String ownHost) {
    void check(HttpRequest request) {
        String host = request.headers().get(HttpHeaderNames.HOST);
        if (loopback && host != null && !isOwn(host)) {
            throw forbidden("This gateway answers for localhost only, not for the host " + Inputs.quote(host));
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host)) {
            throw forbidden("A web page from " + Inputs.quote(origin) + " may not use this gateway");
        }
        // A form can send JSON as these two types. Its third type, which curl -d claims, escapes JSON's punctuation.
        String type = String.valueOf(HttpUtil.getMimeType(request)).trim().toLowerCase(Locale.ROOT);
        if (type.equals("text/plain") || type.startsWith("multipart/")) {
            throw Inputs.invalid("Send the body as Content-Type: application/json, not " + Inputs.quote(type));
        }
    }

    /** Another site's name may have been pointed at loopback, which would make its pages same-origin. An address can't. */
    private boolean isOwn(String header) {
        try {
            String name = HostAndPort.fromString(header).getHost();
            return name.equalsIgnoreCase(ownHost)
                    || name.equalsIgnoreCase("localhost")
                    || InetAddresses.isInetAddress(name);
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private static TarnException forbidden(String message) {
        return new TarnException(ErrorCode.FORBIDDEN, message);
    }
}
