package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.security.CallRules;
import dev.tarn.security.Caller;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Passes on those requests of one TLS connection that its caller has the right to make, and throws for the others. */
final class Gate implements CallHandler, GetService {
    private final Keyring keyring;
    private final SSLEngine engine;
    private final CallRules rules;
    private final CallHandler calls;
    private final GetService gets;
    private @Nullable Keys identifiedWith;
    private @Nullable Caller caller;

    Gate(Keyring keyring, SSLEngine engine, CallRules rules, CallHandler calls, GetService gets) {
        this.keyring = keyring;
        this.engine = engine;
        this.rules = rules;
        this.calls = calls;
        this.gets = gets;
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        rules.check(caller(), call);
        return calls.handle(call);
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
            caller = keys.access().withSubject(subject()).orElseThrow(this::refusal);
            identifiedWith = keys;
        }
        return caller;
    }

    private String subject() {
        try {
            return engine.getSession().getPeerPrincipal().getName();
        } catch (SSLPeerUnverifiedException e) {
            throw new TarnException(ErrorCode.UNAUTHENTICATED, "The caller showed no certificate", e);
        }
    }

    private TarnException refusal() {
        // One that was accepted before is about to be closed, and may come back with a newer certificate.
        return new TarnException(
                caller == null ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE,
                "The certificate " + subject() + " has been withdrawn, or this node's access.json is older than it");
    }
}
