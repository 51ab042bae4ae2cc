package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ReleaseGroup;
import dev.tarn.proto.SealPush;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RightsTest {
    private static final Caller ALICE =
            new Caller("alice", false, Rights.checked(List.of("ads"), List.of("logs.*"), List.of("own*"), List.of()));

    @ParameterizedTest
    @CsvSource({
        "READ, ads, true",
        "READ, ads2, false",
        "WRITE, ads, false",
        "WRITE, logs.a, true",
        "WRITE, logs, false",
        "READ, logs.a, false",
        "ADMIN, logs.a, false",
        "READ, own, true",
        "WRITE, owned, true",
        "ADMIN, *, false"
    })
    void aRightHoldsWhereItsPatternMatches(Right right, String dataset, boolean allowed) {
        assertThat(ALICE.may(right, dataset)).isEqualTo(allowed);
    }

    @Test
    void endingAGroupsTrialNeedsTheWriteRightOnEveryMember() {
        CallRules rules = new CallRules(id -> null);
        Command.Builder abort = Command.newBuilder().setDataset("logs.a").setAbortPush(AbortPush.getDefaultInstance());
        Runnable send =
                () -> rules.check(ALICE, Call.newBuilder().setCommand(abort).build());
        abort.setTerm(1);
        assertThatThrownBy(send::run).as("in a controller's name").hasMessageContaining("alice");
        abort.clearTerm().setDataset("group").addMembers("logs.a").addMembers("logs.b");
        send.run();
        abort.addMembers("ads");
        assertThatThrownBy(send::run).hasMessageContaining("ads");
    }

    @Test
    void inheritingErasuresNeedsTheAdminRightAndTheReadRightOnTheirSource() {
        CallRules rules = new CallRules(id -> id == 1 ? "ads" : "secret");
        Command.Builder seal = Command.newBuilder()
                .setDataset("own")
                .setSealPush(SealPush.newBuilder().addInherits(1));
        Runnable send =
                () -> rules.check(ALICE, Call.newBuilder().setCommand(seal).build());
        send.run();
        seal.setDataset("logs.a");
        assertThatThrownBy(send::run).hasMessageContaining("admin");
        seal.setDataset("own").getSealPushBuilder().addInherits(2);
        assertThatThrownBy(send::run).hasMessageContaining("secret");
    }

    @Test
    void aStarEndsAPattern() {
        assertThatThrownBy(() -> Rights.checked(List.of("*.ads"), List.of(), List.of(), List.of()))
                .hasMessageContaining("*.ads");
    }

    @Test
    void aCommandCantNameOneDatasetAndMakeAnother() {
        assertRefused(
                Command.newBuilder()
                        .setCreateDataset(CreateDataset.newBuilder()
                                .setSpec(DatasetSpec.newBuilder().setName("ads"))),
                "admin right on dataset ads");
    }

    @Test
    void clusterCommandsAndCheckpointsIgnoreTheDatasetsRights() {
        assertRefused(Command.newBuilder().setRemoveServer("east-1"), "the whole cluster");
        assertRefused(Command.newBuilder().setBeginPush(BeginPush.newBuilder().setCheckpointOf(1)), "Only a node");
    }

    @Test
    void aGroupsCommandNeedsTheRightOnEveryMember() {
        assertRefused(
                Command.newBuilder().addMembers("own").addMembers("ads").setRollBackFrom(1),
                "admin right on dataset ads");
        assertRefused(
                Command.newBuilder()
                        .addMembers("own")
                        .addMembers("ads")
                        .setReleaseGroup(ReleaseGroup.getDefaultInstance()),
                "write right on dataset ads");
    }

    @Test
    void aNewerAccessFileIsRefused() {
        assertThatThrownBy(() -> Access.parse("{\"format\": 2, \"groups\": []}"))
                .hasMessageContaining("format 1");
    }

    private static void assertRefused(Command.Builder command, String why) {
        Call call = Call.newBuilder().setCommand(command.setDataset("own")).build();
        assertThatThrownBy(() -> new CallRules(id -> null).check(ALICE, call)).hasMessageContaining(why);
    }
}
