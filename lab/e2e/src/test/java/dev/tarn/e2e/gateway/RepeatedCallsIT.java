package dev.tarn.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.GatewayFixture.Answer;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Every HTTP call that changes something, in the form that the manual gives for a request that may be retried. */
class RepeatedCallsIT {
    private static final Set<String> CHANGE_NOTHING = Set.of(
            "status",
            "describe",
            "get",
            "list",
            "changes",
            "getSeveral",
            "score",
            "cut",
            "datasets",
            "versions",
            "erasure");

    /** @param newer what an operator does afterward, which a late copy must not undo */
    private record Change(String method, String path, String body, Runnable newer) {}

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final GatewayFixture gateway = new GatewayFixture(cluster);

    @TempDir
    Path dir;

    private String name;
    private int pushes;

    /** Each prepares a dataset that has one push. */
    private final Map<String, Supplier<Change>> changes = ImmutableMap.<String, Supplier<Change>>builder()
            .put("write", () -> post("write", "{'writes':[{'key':1,'add':{'n':5},'id':'once'}]}", () -> put(1)))
            .put("erase", () -> post("erase", "{'keys':[1]}", () -> put(2)))
            .put("settings", () -> post("settings", "{'keep':3}", () -> tarn("dataset", "set", name, "--keep=4")))
            .put("grow", () -> post("grow", "{'partitions':2}", () -> put(2)))
            .put("activate", () -> post("activate", "{'if_version':1,'push':'" + hold() + "'}", this::push))
            .put("abort", () -> post("abort", "{'if_version':1,'push':'" + hold() + "'}", this::hold))
            .put("rollback", () -> post("rollback", "{'if_version':" + push().get("version") + "}", this::push))
            .put(
                    "define",
                    () -> new Change(
                            "PUT",
                            name,
                            definition("a"),
                            () -> gateway.send("PUT", "east", name, definition("b"), "If-Match", revision())
                                    .ok()))
            .put("delete", () -> new Change("DELETE", name, "{'confirm':true}", this::create))
            .put("activateGroup", () -> ofGroup("activate", () -> {}, () -> tarn("rollback", group())))
            .put(
                    "rollbackGroup",
                    () -> ofGroup("rollback", () -> tarn("activate", group()), () -> {
                        hold();
                        tarn("activate", group());
                    }))
            .buildOrThrow();

    @Test
    void noCallIsMissingFromTheTable() {
        JsonNode api = gateway.send("GET", "east", "/v1/openapi.json", "").ok();
        assertThat(api.findValuesAsText("operationId")).hasSameElementsAs(Sets.union(changes.keySet(), CHANGE_NOTHING));
    }

    @TestFactory
    Stream<DynamicTest> aChangeHasItsEffectOnceHoweverOftenAndLateItComes() {
        return changes.keySet().stream().map(call -> dynamicTest(call, () -> check(call)));
    }

    private void check(String call) {
        name = "repeated-" + call.toLowerCase(Locale.ROOT);
        create();
        Change change = changes.get(call).get();
        String revision = revision();

        List<Object> before = observe();
        send(change, "If-Match", revision, "Tarn-Deadline", "1").assertRefused(408, "deadline");
        assertThat(observe()).as("past its deadline").isEqualTo(before);

        send(change, "If-Match", revision).ok();
        List<Object> once = observe();
        assertThat(once).isNotEqualTo(before);
        assertThat(send(change, "If-Match", revision).status()).isLessThan(500);
        assertThat(observe()).as("sent twice").isEqualTo(once);

        change.newer().run();
        List<Object> newer = observe();
        assertThat(newer).isNotEqualTo(once);
        assertThat(send(change, "If-Match", revision).status()).isLessThan(500);
        assertThat(observe()).as("sent after a newer change").isEqualTo(newer);

        if (call.endsWith("Group")) {
            tarn("group", "delete", group());
            gateway.delete(name + "-other");
        }
        gateway.delete(name);
    }

    private Answer send(Change change, String... headers) {
        return gateway.send(change.method(), "east", change.path(), change.body(), headers);
    }

    private List<Object> observe() {
        Answer versions = gateway.send("GET", "east", name + "/versions", "");
        if (versions.status() == 404) {
            return List.of();
        }
        JsonNode definition = gateway.send("GET", "east", name, "").ok();
        // These change nothing, and give a session that has all earlier writes.
        String session = gateway.write(name, "{'key':1,'add':{'n':0}}", "{'key':2,'add':{'n':0}}");
        return List.of(
                definition,
                versions.ok().get("version"),
                versions.ok().get("pushes").findValuesAsText("stage").contains("held"),
                gateway.post("east", name + "/get", "{'keys':[1,2],'session':'" + session + "'}")
                        .ok()
                        .get("values"));
    }

    private Change post(String action, String body, Runnable newer) {
        return new Change("POST", name + "/" + action, body, newer);
    }

    private Change ofGroup(String action, Runnable prepare, Runnable newer) {
        tarn("dataset", "create", name + "-other", "--key=id", "--partitions=1");
        tarn("group", "create", group(), name, name + "-other");
        hold();
        prepare.run();
        JsonNode version =
                gateway.send("GET", "east", name + "/versions", "").ok().get("version");
        return new Change("POST", "/v1/groups/" + group() + "/" + action, "{'if_version':" + version + "}", newer);
    }

    private String group() {
        return name + "-all";
    }

    private static String definition(String field) {
        return "{'key':['id'],'schema':{'type':'record','name':'Row','fields':[{'name':'id','type':'long'},"
                + "{'name':'n','type':['null','long']},{'name':'" + field
                + "','type':['null','long'],'default':null}]}}";
    }

    private String revision() {
        return gateway.send("GET", "east", name, "").ok().get("revision").toString();
    }

    private void create() {
        tarn("dataset", "create", name, "--key=id", "--partitions=1");
        push();
    }

    private void put(int key) {
        gateway.write(name, "{'key':" + key + ",'value':{'n':99}}");
    }

    private String hold() {
        return push("--hold").get("push").asText();
    }

    private JsonNode push(String... options) {
        try {
            Path rows = Files.writeString(
                    dir.resolve("rows.jsonl"), "{\"id\":1,\"n\":1}\n{\"id\":2,\"n\":" + ++pushes + "}\n");
            String cut =
                    gateway.post("east", name + "/cut", "{}").ok().get("cut").asText();
            return tarn(ObjectArrays.concat(
                    new String[] {"push", name, rows.toString(), "--as-of", cut}, options, String.class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JsonNode tarn(String... arguments) {
        return cluster.tarn(arguments);
    }
}
