package dev.tarn.e2e.gateway;

import static dev.tarn.e2e.support.GatewayFixture.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpIT {
    @AutoClose
    private final GatewayFixture tarn = new GatewayFixture();

    @TempDir
    Path dir;

    @Test
    void aSessionCarriesWritesToAnotherRegionAndToTheCommandLine() {
        tarn.createMembers("http-session");
        String session = "";
        for (int n = 0; n < 20; n++) {
            String value = "{'connections':" + n + ",'embedding':[0.1]}";
            session = tarn.write("http-session", "{'key':9007199254740993,'value':" + value + "}");
            assertThat(tarn.values("http-session", session, "['9007199254740993',9007199254740992]"))
                    .isEqualTo(json("[" + value + ",null]"));
        }
        JsonNode printed = tarn.cluster.tarn("get", "http-session", "9007199254740993", "--session", session);
        assertThat(printed.get("values")).isEqualTo(tarn.values("http-session", session, "[9007199254740993]"));

        tarn.post("east", "http-nothing/get", "{'keys':[1]}").assertRefused(404, "http-nothing");
        tarn.post("east", "http-nothing/write", "{'writes':[{'key':1,'delete':true}]}")
                .assertRefused(404, "http-nothing");
        assertThat(tarn.values("http-session", tarn.write("http-session"), "[]"))
                .isEmpty();
    }

    @Test
    void partialUpdatesFollowCutsRollbacksAndDeletes() throws IOException {
        String name = "http-set";
        tarn.createMembers(name);
        push(name, "{'member_id':1,'connections':1,'embedding':[1]}");
        String session = tarn.write(name, "{'key':1,'set':{'connections':2}}", "{'key':2,'set':{'connections':2}}");
        assertThat(tarn.values(name, session, "[1,2]")).isEqualTo(json("[{'connections':2,'embedding':[1.0]},null]"));

        push(name, "{'member_id':1,'connections':3,'embedding':[3]}");
        session = tarn.write(name, "{'key':1,'set':{'embedding':[4]}}", "{'key':2,'set':{'embedding':[]}}");
        assertThat(tarn.values(name, session, "[1,2]")).isEqualTo(json("[{'connections':3,'embedding':[4.0]},null]"));

        tarn.cluster.tarn("rollback", name);
        assertThat(tarn.values(name, session, "[1,2]"))
                .isEqualTo(json("[{'connections':2,'embedding':[4.0]},{'connections':2,'embedding':[]}]"));

        session = tarn.write(name, "{'key':1,'delete':true}", "{'key':1,'set':{'connections':5}}");
        assertThat(tarn.values(name, session, "[1]")).isEqualTo(json("[null]"));
    }

    @Test
    void serversProjectAndScoreBatchAndStreamAlike() throws IOException {
        String name = "http-views";
        tarn.createMembers(name);
        push(
                name,
                "{'member_id':1,'connections':1,'embedding':[3,4]}",
                "{'member_id':2,'connections':2,'embedding':[0,0]}");
        String session = tarn.write(
                name, "{'key':2,'set':{'embedding':[0,1]}}", "{'key':3,'value':{'connections':3,'embedding':[1,0]}}");
        String keys = "{'keys':[1,2,3,4],'session':'" + session + "',";

        assertThat(tarn.post("west", name + "/get", keys + "'fields':['connections']}")
                        .ok()
                        .get("values"))
                .isEqualTo(json("[{'connections':1},{'connections':2},{'connections':3},null]"));
        String score = keys + "'field':'embedding','query':[0,2]";
        assertThat(tarn.post("west", name + "/score", score + "}").ok().get("scores"))
                .isEqualTo(json("[8.0,2.0,0.0,null]"));
        assertThat(tarn.post("west", name + "/score", score + ",'metric':'cosine','top_k':2}")
                        .ok()
                        .get("top"))
                .isEqualTo(json("[{'key':2,'index':1,'score':1.0},{'key':1,'index':0,'score':0.8}]"));

        tarn.post("west", name + "/get", keys + "'fields':['nope']}").assertRefused(400, "'nope'");
        tarn.post("west", name + "/score", keys + "'field':'embedding','query':[1]}")
                .assertRefused(400, "2 elements");
    }

    @Test
    void aNewColumnArrivesByPushAndAnIncompatibleSchemaIsRefused() throws IOException {
        String name = "http-schemas";
        tarn.createMembers(name);
        String session = tarn.write(name, "{'key':1,'value':{'connections':1,'embedding':[]}}");
        String set = "{'key':2,'set':{'tier':'pro'}}";
        tarn.post("east", name + "/write", "{'writes':[" + set + "]}").assertRefused(400, "'tier'");

        tarn.cluster.tarn("push", name, avroFileWithTier().toString(), "--as-of", TestCluster.ago(Duration.ofHours(1)));
        assertThat(tarn.values(name, session, "[1]")).isEqualTo(json("[{'connections':1,'embedding':[],'tier':null}]"));
        assertThat(tarn.values(name, tarn.write(name, set), "[2]"))
                .isEqualTo(json("[{'connections':2,'embedding':[2.0],'tier':'pro'}]"));

        String schema = Files.readString(GatewayFixture.EXAMPLES.resolve("members.avsc"))
                .replace("\"int\"", "\"string\"");
        CommandResult refused = tarn.cluster.run(
                "dataset",
                "schema",
                name,
                Files.writeString(dir.resolve("bad.avsc"), schema).toString());
        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.stderr()).contains("'connections'");
    }

    @Test
    void aStreamedWriteExpiresAndNoOlderValueComesBack() throws IOException {
        String name = "http-ttl";
        tarn.createMembers(name, "--ttl", "5s");
        push(name, "{'member_id':1,'connections':1,'embedding':[]}", "{'member_id':2,'connections':2,'embedding':[]}");
        String session = tarn.write(name, "{'key':1,'value':{'connections':9,'embedding':[]}}");
        await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> {
            JsonNode value = tarn.values(name, session, "[1]").get(0);
            assertThat(value.path("connections").asInt(9)).isEqualTo(9);
            return value.isNull();
        });
        assertThat(tarn.values(name, session, "[2]")).isEqualTo(json("[{'connections':2,'embedding':[]}]"));
    }

    @Test
    void opaqueValuesOfTheLargestSizeTravelAsBase64() {
        String name = "http-bytes";
        tarn.createBytes(name);
        byte[] value = new byte[16 << 20];
        new Random(1).nextBytes(value);
        String session = tarn.write(
                name,
                "{'key':{'base64':'/w=='},'value':'" + Base64.getEncoder().encodeToString(value) + "'}",
                "{'key':'empty','value':''}");
        JsonNode values = tarn.values(name, session, "[{'base64':'/w=='},'empty']");
        assertThat(Base64.getDecoder().decode(values.get(0).asText())).isEqualTo(value);
        assertThat(values.get(1)).isEqualTo(json("''"));
    }

    private Path avroFileWithTier() throws IOException {
        Schema schema = SchemaBuilder.record("Other")
                .fields()
                .requiredString("tier")
                .requiredLong("member_id")
                .optionalInt("connections")
                .name("embedding")
                .type()
                .array()
                .items()
                .floatType()
                .noDefault()
                .endRecord();
        Path file = dir.resolve("rows.avro");
        try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.create(schema, file.toFile())
                    .append(new GenericRecordBuilder(schema)
                            .set("tier", "free")
                            .set("member_id", 2L)
                            .set("connections", 2)
                            .set("embedding", List.of(2f))
                            .build());
        }
        return file;
    }

    private void push(String dataset, String... rows) throws IOException {
        Path file = Files.writeString(
                dir.resolve("rows.jsonl"), String.join("\n", rows).replace('\'', '"'));
        tarn.cluster.tarn("push", dataset, file.toString(), "--as-of", tarn.cluster.cut(dataset));
    }
}
