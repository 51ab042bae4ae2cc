package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.Turn;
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
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Passes on those requests of one TLS connection that its caller has the right to make, and throws for the others. A read may wait, so its
 * caller must still have the right when it is answered.
 */
final class RequestAuthorizer implements CallHandler, GetService {
    private final Keyring keyring;
    private final SSLEngine engine;
    private final CallRules rules;
    private final CallHandler calls;
    private final GetService gets;
    private @Nullable Identified identified;

    private record Identified(Caller caller, X509Certificate certificate, Keys keys) {}

    RequestAuthorizer(Keyring keyring, SSLEngine engine, CallRules rules, CallHandler calls, GetService gets) {
        this.keyring = keyring;
        this.engine = engine;
        this.rules = rules;
        this.calls = calls;
        this.gets = gets;
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        Identified asking = identified();
        CompletableFuture<Reply> reply = Audit.ofCall(asking.caller(), call, rules.datasetNames(), () -> {
            rules.check(asking.caller(), call);
            return calls.handle(call);
        });
        return reply.thenCompose(whole -> {
            // The caller of a change must learn that it was made.
            Caller now = CallRules.mayChange(call)
                    ? asking.caller()
                    : checkAgain(asking, caller -> rules.check(caller, call));
            Redaction redaction = new Redaction(now, rules.datasetNames());
            return redaction.hidesNothing()
                    ? CompletableFuture.completedFuture(whole)
                    : RedactedReplies.of(whole, redaction);
        });
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        Identified asking = identified();
        long datasetId = RequestCodec.datasetIdOf(request);
        rules.checkRead(asking.caller(), datasetId);
        gets.serve(request, new CheckedExchange(exchange, asking, datasetId));
    }

    /** Returns the caller with the rights that it has now. Any thread may call it. */
    private Caller checkAgain(Identified asking, Consumer<Caller> check) {
        Keys keys = keyring.keys();
        if (keys.equals(asking.keys())) {
            return asking.caller();
        }
        Caller now = keys.holderOf(asking.certificate()).orElseThrow(() -> refusal(asking.certificate(), true));
        if (!now.equals(asking.caller())) {
            check.accept(now);
        }
        return now;
    }

    @Override
    public void flush() {
        gets.flush();
    }

    private Identified identified() {
        Keys keys = keyring.keys();
        Identified known = identified;
        if (known == null || !keys.equals(known.keys())) {
            X509Certificate shown = certificate();
            known = new Identified(
                    keys.holderOf(shown).orElseThrow(() -> refusal(shown, identified != null)), shown, keys);
            identified = known;
        }
        return known;
    }

    private X509Certificate certificate() {
        try {
            return (X509Certificate) engine.getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException e) {
            throw new TarnException(ErrorCode.UNAUTHENTICATED, "The caller showed no certificate", e);
        }
    }

    private static TarnException refusal(X509Certificate shown, boolean wasAccepted) {
        // One that was accepted before is about to be closed, and may come back with a newer certificate.
        return new TarnException(
                wasAccepted ? ErrorCode.UNAVAILABLE : ErrorCode.UNAUTHENTICATED,
                "The certificate " + shown.getSubjectX500Principal().getName()
                        + " has expired or been withdrawn, or needs `tarn security renew` after an upgrade, or this node's access.json is older than it");
    }

    @Override
    public void sent(Reply reply) {
        calls.sent(reply);
    }

    /** Refuses room for the reply to a caller that has lost its right. */
    private final class CheckedExchange implements Exchange {
        private final Exchange exchange;
        private final Identified asking;
        private final long datasetId;

        CheckedExchange(Exchange exchange, Identified asking, long datasetId) {
            this.exchange = exchange;
            this.asking = asking;
            this.datasetId = datasetId;
        }

        @Override
        public ByteBuf allocate(int bytes) {
            checkAgain(asking, caller -> rules.checkRead(caller, datasetId));
            return exchange.allocate(bytes);
        }

        @Override
        public void reply(ByteBuf allocated) {
            exchange.reply(allocated);
        }

        @Override
        public void fail(TarnException failure) {
            exchange.fail(failure);
        }

        @Override
        public boolean isOnItsThread() {
            return exchange.isOnItsThread();
        }

        @Override
        public @Nullable Turn turn() {
            return exchange.turn();
        }

        @Override
        public @Nullable Object connection() {
            return exchange.connection();
        }

        @Override
        public void resume(Runnable task) {
            exchange.resume(task);
        }
    }
}
