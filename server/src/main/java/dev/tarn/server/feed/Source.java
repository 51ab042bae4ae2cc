package dev.tarn.server.feed;

import dev.tarn.server.feed.Survey.Answer;
import java.util.Optional;

/** Where a replica's data comes from. */
sealed interface Source {
    /** A replica ahead in line, followed for as long as it stays fresh. */
    record Leader(Answer answer) implements Source {}

    /** A peer that has more, copied until it has no more to give. */
    record Donor(Answer answer) implements Source {}

    record TheLog() implements Source {}

    /** The peer's address, unless it is the log. */
    default Optional<String> peer() {
        return switch (this) {
            case Leader(Answer answer) -> Optional.of(answer.address());
            case Donor(Answer answer) -> Optional.of(answer.address());
            case TheLog _ -> Optional.empty();
        };
    }
}
