package dev.tarn.server.host;

import dev.tarn.server.replication.LogReader;
import dev.tarn.server.replication.PeerReader;
import dev.tarn.server.source.SourceRule;
import java.util.Locale;

/**
 * What a replica is doing. {@link HostedReplica} holds the state and changes it, on the server's loop.
 *
 * <pre>
 * Opening  -> Choosing   its stream store is open
 * Choosing -> Copying, Following or Leading, and from each of those to another, as {@link SourceRule} says
 * Copying, Following, Leading -> Choosing   the source has failed, or has no more to give
 * any but Halted -> Opening   the stream store is damaged, or a fault has left it in doubt
 * any -> Halted   until a new replica takes its place
 * </pre>
 */
public sealed interface ReplicaState {
    /** Its stream store is being opened, after the last one has been closed and perhaps deleted. */
    record Opening() implements ReplicaState {}

    /** It has no source, and is asking its peers where they stand. */
    record Choosing() implements ReplicaState {}

    /** It takes what a peer has, within the budget for rebuilds, until that peer has no more. */
    record Copying(PeerReader reader) implements ReplicaState {}

    /** It takes the live stream of a replica ahead of it in line. */
    record Following(PeerReader reader) implements ReplicaState {}

    /** It reads the log itself. */
    record Leading(LogReader reader) implements ReplicaState {}

    /** It applies nothing more, and keeps its files. */
    record Halted(Halt halt) implements ReplicaState {}

    default boolean mayBecome(ReplicaState next) {
        return switch (this) {
            case Opening _ -> next instanceof Choosing || next instanceof Halted;
            case Halted _ -> false;
            case Choosing _, Copying _, Following _, Leading _ -> true;
        };
    }

    /** Ends whatever supplies the replica in this state. */
    default void leave() {
        switch (this) {
            case Copying(PeerReader reader) -> reader.close();
            case Following(PeerReader reader) -> reader.close();
            case Leading(LogReader reader) -> reader.close();
            case Opening _, Choosing _, Halted _ -> {}
        }
    }

    default String name() {
        return getClass().getSimpleName().toLowerCase(Locale.ROOT);
    }
}
