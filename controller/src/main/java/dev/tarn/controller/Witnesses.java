package dev.tarn.controller;

import dev.tarn.proto.LogPosition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What is known of the control log outside the log itself, by which a controller tells a lost log from a new one. */
public interface Witnesses {
    Witnesses NONE = new Witnesses() {
        @Override
        public LogPosition lastSeen() {
            return LogPosition.getDefaultInstance();
        }

        @Override
        public CompletableFuture<Optional<String>> serverWithState() {
            return CompletableFuture.completedFuture(Optional.empty());
        }
    };

    /** How far this controller had followed the log before it started, or nowhere. */
    LogPosition lastSeen();

    /** The name of a server that holds a control state, if one answers soon. */
    CompletableFuture<Optional<String>> serverWithState();
}
