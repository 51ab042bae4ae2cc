package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.security.Audit;
import dev.tarn.security.CallRules;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import dev.tarn.security.Redaction;
import io.netty.buffer.ByteBuf;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Passes on those requests of one TLS connection that its caller has the right to make, and throws for the others. */
final class RequestAuthorizer implements CallHandler, GetService {
    private final Keyring keyring;
    private final SSLEngine engine;
    private final CallRules rules;
    private final CallHandler calls;
    private final GetService gets;
    private @Nullable Keys identifiedWith;
    private @Nullable Caller caller;

    RequestAuthorizer(Keyring keyring, SSLEngine engine, CallRules rules, CallHandler calls, GetService gets) {
        this.keyring = keyring;
        this.engine = engine;
        this.rules = rules;
        this.calls = calls;
        this.gets = gets;
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        Caller asking = caller();
        Redaction redaction = new Redaction(asking, rules.datasetNames());
        CompletableFuture<Reply> reply = Audit.ofCall(asking, call, rules.datasetNames(), () -> {
            rules.check(asking, call);
            return calls.handle(call);
        });
        return redaction.hidesNothing() ? reply : reply.thenCompose(whole -> RedactedReplies.of(whole, redaction));
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        rules.checkRead(caller(), RequestCodec.datasetIdOf(request));
        gets.serve(request, exchange);
    }

    @Override
    public void flush() {
        gets.flush();
    }

    private Caller caller() {
        Keys keys = keyring.keys();
        if (caller == null || !keys.equals(identifiedWith)) {
            // A resumed TLS session skips the handshake's check of the dates.
            caller = keys.holderOf(certificate()).orElseThrow(this::refusal);
            identifiedWith = keys;
        }
        return caller;
    }

    private X509Certificate certificate() {
        try {
            return (X509Certificate) engine.getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException e) {
            throw new TarnException(ErrorCode.UNAUTHENTICATED, "The caller showed no certificate", e);
        }
    }

    private TarnException refusal() {
        // One that was accepted before is about to be closed, and may come back with a newer certificate.
        return new TarnException(
                caller == null ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE,
                "The certificate " + certificate().getSubjectX500Principal().getName()
                        + " has expired or been withdrawn, or needs `tarn security renew` after an upgrade, or this node's access.json is older than it");
    }

    @Override
    public void sent(Reply reply) {
        calls.sent(reply);
    }
}
