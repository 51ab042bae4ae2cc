package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each member stands for servers that hold some versions, and fail a read of any other when its time is up. */
class TogetherTest {
    private static final Dataset MEMBER = Dataset.newBuilder()
            .setId(7)
            .setGroup("g")
            .setGroupFrom(3)
            .addVersions(Version.newBuilder().setNumber(4))
            .addVersions(Version.newBuilder().setNumber(5))
            .addVersions(Version.newBuilder().setNumber(6).setRollback(true))
            .setSpec(DatasetSpec.newBuilder().setPartitions(1))
            .build();

    private long nowMs;
    private int reads;
    private final Together call = new Together(name -> MEMBER, () -> nowMs);
    private final Session session = new Session();

    @Test
    void membersThatAgreeAreReadOnce() {
        assertThat(read(List.of(4L, 5L), List.of(4L, 5L))).containsExactly(5L, 5L);
        assertThat(reads).isEqualTo(2);
    }

    @Test
    void allFallBackTogetherAndTheSessionSeesOnlyWhatWasReturned() {
        assertThat(read(List.of(4L, 5L), List.of(4L))).containsExactly(4L, 4L);
        assertThat(session.floors(MEMBER, new int[0], new long[0])).isEqualTo(4);
    }

    @Test
    void theyDoNotFallBackBelowASession() {
        session.observe(MEMBER, 5, new int[0], new long[0]);
        assertThatThrownBy(() -> read(List.of(4L, 5L), List.of(4L))).hasMessageContaining("no version in common");
        assertThat(nowMs).isEqualTo(ReadOptions.DEFAULT.timeout().toMillis());
    }

    @ParameterizedTest
    @ValueSource(longs = {6, 7})
    void norFromWhatIsOrMayBeARollback(long newest) {
        assertThatThrownBy(() -> read(List.of(newest - 1, newest), List.of(newest - 1)))
                .hasMessageContaining("no version in common");
    }

    @Test
    void equalNumbersFromBeforeTheGroupDoNotCount() {
        assertThatThrownBy(() -> read(List.of(2L), List.of(2L))).hasMessageContaining("no version in common");
    }

    @ParameterizedTest
    @CsvSource({"7, 0", "5, 7"})
    void aVersionThatOneMembersTokenLedToIsSharedForNone(long tokensVersion, long shared) {
        Session users = new Session();
        session.shareWith(users);
        Session given = Session.fromToken(new SessionToken(7, tokensVersion, new long[0]).encode());
        var one = call.add("one", ReadOptions.in(given), holding(List.of(7L)));
        var other = call.add("other", ReadOptions.in(session), holding(List.of(7L)));
        TarnClient.await(call.send());
        assertThat(List.of(one.join(), other.join())).containsOnly(7L);

        assertThat(holding(List.of(7L)).apply(ReadOptions.in(session))).isCompletedWithValue(7L);

        assertThat(users.floors(MEMBER, new int[0], new long[0])).isEqualTo(shared);
    }

    private List<Long> read(List<Long> first, List<Long> second) {
        var one = call.add("one", ReadOptions.in(session), holding(first));
        var other = call.add("other", ReadOptions.DEFAULT, holding(second));
        TarnClient.await(call.send());
        return List.of(one.join(), other.join());
    }

    private Function<ReadOptions, CompletableFuture<Long>> holding(List<Long> versions) {
        return options -> {
            reads++;
            long floor = options.session().floors(MEMBER, new int[0], new long[0]);
            long exact = options.session().exactVersion();
            long version = exact != 0 ? exact : Math.max(floor, Collections.max(versions));
            if (!versions.contains(version)) {
                nowMs += options.timeout().toMillis();
                throw new TarnException(ErrorCode.UNAVAILABLE, "No replica has it");
            }
            options.session().observe(MEMBER, version, new int[0], new long[0]);
            return CompletableFuture.completedFuture(version);
        };
    }
}
