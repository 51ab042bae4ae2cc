package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Command;
import org.junit.jupiter.api.Test;

/** What a command's sender has checked may have changed by the time that the command is decided. */
class OvertakenCommandsTest {
    private final Operator tarn = new Operator();

    @Test
    void anUnconfirmedDeletionSparesADatasetThatHasJustBeenWritten() {
        tarn.run("a", Command.newBuilder().setOpenStream(Operator.NOTHING));
        assertThatThrownBy(() -> delete("a", true)).hasMessageContaining("takes streamed writes");
        assertThat(tarn.dataset("a").getStreamed()).isTrue();

        delete("a", false);
        delete("b", true);
    }

    @Test
    void noGroupIsMadeOfADatasetThatIsBeingRestored() {
        long restore = tarn.begin("a", 100, begin -> begin.setOfRestore(true));
        assertThatThrownBy(this::createGroup).hasMessageContaining("being restored");

        tarn.run("a", Operator.abort(restore));
        createGroup();
        assertThat(tarn.dataset("a").getGroup()).isEqualTo("group");
    }

    private void delete(String name, boolean ifUnused) {
        tarn.run(name, Command.newBuilder().setDeleteDataset(Operator.NOTHING).setIfUnused(ifUnused));
    }

    private void createGroup() {
        tarn.inGroup(Command.newBuilder().setCreateGroup(Operator.NOTHING));
    }
}
