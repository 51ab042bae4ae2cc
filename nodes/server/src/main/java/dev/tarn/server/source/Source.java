package dev.tarn.server.source;

import dev.tarn.server.host.Halt;
import dev.tarn.server.source.PeerSurvey.Answer;
import java.util.Optional;

/** Where a replica's data comes from. */
public sealed interface Source {
    /** A replica ahead in line, followed for as long as it stays fresh. */
    record Leader(Answer answer) implements Source {}

    /** A peer that has more, copied until it has no more to give. */
    record Donor(Answer answer) implements Source {}

    record TheLog() implements Source {}

    /** The log has lost records, so no source will do. */
    record None(Halt halt) implements Source {}

    /** The address, if it is a peer. */
    default Optional<String> peer() {
        return switch (this) {
            case Leader(Answer answer) -> Optional.of(answer.address());
            case Donor(Answer answer) -> Optional.of(answer.address());
            case TheLog _, None _ -> Optional.empty();
        };
    }
}
