package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.post;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.records.Json;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTest {
    private static final String PUT = "{'writes':[{'key':17,'value':{'connections':3,'embedding':[1,0]}}]}";
    private static final String GET = "{'keys':['17',99],'fields':['connections']}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @ParameterizedTest
    @ValueSource(strings = {"id", "label"})
    void textThatWouldBeStoredLikeAnotherIsRefused(String member) throws IOException {
        String write = "{'writes':[{'key':1,'delete':true,'" + member + "':'caf\\udce9'}]}";
        assertThat(gateway.http(post("members/write", write)))
                .startsWith("HTTP/1.1 400")
                .contains("valid Unicode");
    }

    @Test
    void scoresWithFieldsGiveTheWorseStreamLagOfTheirTwoReads() throws IOException {
        gateway.datasets.streamLagMs = LongStream.of(10, 30).iterator()::nextLong;
        assertThat(gateway.http(post(
                        "members/score",
                        "{'keys':[1],'field':'embedding','query':[1],'metric':'dot','fields':['name']}")))
                .contains("'stream_lag_ms':30");
    }

    @Test
    void aMapWhoseOnlyKeyIsTheTagOfBytesCanBeWritten() throws IOException {
        gateway.datasets.putDataset("d", "{'name':'m','type':['string',{'type':'map','values':'string'}]}");
        gateway.http(post("d/write", "{'writes':[{'key':1,'value':{'m':{'$bytes':{'$bytes':'dTE='}}}}]}"));
        assertThat(gateway.http(post("d/get", "{'keys':[1]}"))).contains("{'m':{'$bytes':'u1'}}");
    }

    @Test
    void aRankingNamesEachKeyOnceHoweverItIsSpelled() throws IOException {
        gateway.http(post("members/write", PUT));
        gateway.http(post("members/write", PUT.replace("17", "18").replace("[1,0]", "[0,1]")));
        assertThat(gateway.http(
                        post("members/score", "{'keys':[17,'17',17,18],'field':'embedding','query':[2,1],'top_k':2}")))
                .endsWith("'top':[{'key':17,'index':0,'score':2.0},{'key':18,'index':3,'score':1.0}]}");
    }

    @Test
    void writesReadsAndScores() throws IOException {
        assertThat(gateway.http(post("members/write", PUT)))
                .startsWith("HTTP/1.1 200")
                .contains("{'saved':1,'session':'");
        assertThat(gateway.http(post("members/get", GET)))
                .contains("{'version':2,'lag_ms':40,'session':'")
                .endsWith("'values':[{'connections':3},null]}");
        String score = "{'keys':[99,'17'],'field':'embedding','query':[2,5]";
        assertThat(gateway.http(post("members/score", score + "}"))).endsWith("'scores':[null,2.0]}");
        assertThat(gateway.http(post("members/score", score + ",'top_k':5}")))
                .endsWith("'top':[{'key':'17','index':1,'score':2.0}]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'key':1,'value':{'connections':'x'}} | writes[1]: Field 'connections' expects int
            {'key':'01','delete':true} | leading zeros
            {'key':1,'delete':false} | exactly one
            {'key':1,'delete':true,'set':{'connections':1}} | exactly one
            {'key':1,'value':null} | exactly one
            {'key':1,'vaule':{}} | 'vaule'
            {'delete':true} | is missing
            {'key':1,'add':{'connections':1},'set':{'connections':1}} | exactly one
            {'key':1,'add':{'connections':1},'at':'noon'} | ISO-8601
            {'key':1,'set':{'connections':1},'at':'2026-01-01T00:00:00Z'} | goes with
            {'key':1,'add':{'connections':1},'keep_last':3} | goes with
            {'key':1,'append':{'embedding':[1]}} | keep_last
            {'key':1,'delete':true,'id':7} | must be a string
            {'key':1, | Not valid JSON
            """)
    void oneBadWriteRefusesAll(String write, String message) throws IOException {
        assertThat(gateway.http(post("members/write", PUT.replace("}}]}", "}}," + write + "]}"))))
                .startsWith("HTTP/1.1 400")
                .contains("{'error':{'code':'INVALID','message':", message);
        assertThat(gateway.http(post("members/get", GET))).endsWith("[null,null]}");
    }

    @Test
    void oneCallReadsSeveralDatasets() throws IOException {
        gateway.http(post("members/write", PUT) + post("blobs/write", "{'writes':[{'key':'k','value':'dg=='}]}"));
        String members = "{'dataset':'members'," + GET.substring(1);
        assertThat(gateway.http(postGets("{'gets':[" + members + ",{'dataset':'blobs','keys':['k']}]}")))
                .containsSubsequence(
                        "{'results':[{'version':2", "[{'connections':3},null]},{'version':2", "['dg==']}]}");
        assertThat(gateway.http(postGets("{'gets':[" + members + ",{'keys':[]}]}")))
                .startsWith("HTTP/1.1 400")
                .contains("gets[1]: ");
    }

    @Test
    void aDatasetIsDeletedOnlyWhenThatIsConfirmed() throws IOException {
        assertThat(gateway.http("DELETE /v1/datasets/members HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("confirm");
        assertThat(gateway.http(post("members", "{'confirm':true}"))).startsWith("HTTP/1.1 405");
    }

    @Test
    void aCutNeedsNoBody() throws IOException {
        assertThat(gateway.http(post("members/cut", ""))).endsWith("{'cut':'cut1-1'}");
    }

    private static String postGets(String body) {
        return post("", body).replace("/v1/datasets/", "/v1/get");
    }

    @Test
    void aWriteThatMayBeSavedIsNeverA4xx() throws IOException {
        gateway.datasets.failure = ErrorCode.OUTCOME_UNKNOWN;
        assertThat(gateway.http(post("members/write", PUT))).startsWith("HTTP/1.1 504");
    }

    @Test
    void pipelinedRepliesKeepTheirOrder() throws IOException {
        String replies = gateway.http(post("members/write", PUT)
                + post("nothing/get", GET)
                + "HEAD /v1/datasets/members/get HTTP/1.1\r\n\r\n"
                + post("members/get", GET, "Expect: 100-continue")
                + post("members/get", "{'keys':[1],'session':'forged'}")
                + post("members/write", " ".repeat(TestGateway.BUFFER_BYTES + 1))
                + post("members/get", GET));
        assertThat(Pattern.compile("HTTP/1.1 (\\d+)").matcher(replies).results().map(match -> match.group(1)))
                .containsExactly("200", "404", "405", "100", "200", "400", "413");
        assertThat(replies).contains("[{'connections':3},null]");
    }

    @Test
    void nothingRunsAfterConnectionClose() throws IOException {
        gateway.http(post("members/get", GET, "Connection: close") + post("members/write", PUT));
        assertThat(gateway.http(post("members/get", GET))).endsWith("[null,null]}");
    }

    @ParameterizedTest
    @CsvSource({
        "Host: localhost:1, Origin: https://other.test, 403",
        "Host: localhost:1, Origin: http://localhost:2, 403",
        "Host: localhost:1, Origin: null, 403",
        "Host: rebound.test:1, Origin: http://rebound.test:1, 403",
        "Host: localhost:1, Content-Type: Text/Plain;charset=UTF-8, 400",
        "Host: localhost:1, Content-Type: multipart/form-data, 400",
        "Host: localhost:1, Origin: http://localhost:1, 200",
        "Host: [::1]:1, Content-Type: application/x-www-form-urlencoded, 200",
        "Host: gateway.test, Content-Type: application/json, 200"
    })
    void aForeignPageCannotWrite(String host, String header, int status) throws IOException {
        assertThat(gateway.http(post("members/write", PUT, host, header))).startsWith("HTTP/1.1 " + status);
        assertThat(gateway.http(post("members/get", GET)).contains("connections"))
                .isEqualTo(status == 200);
    }

    @Test
    void inputPastALimitIsRefused() throws IOException {
        String chunk = "10000\r\n" + " ".repeat(0x10000) + "\r\n";
        for (String request : List.of(
                post("members/get", "{'keys':[" + "1,".repeat(10_000) + "1]}"),
                post("members/get", "[".repeat(200_000)),
                post("members/get", GET, "Long: " + "x".repeat(100_000)),
                "POST /v1/datasets/members/get HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(20))) {
            assertThat(gateway.http(request)).startsWith("HTTP/1.1 413").contains("TOO_LARGE");
        }
    }

    @Test
    void theOpenApiDocumentDescribesWhatIsServed() throws IOException {
        JsonNode api = body("GET /v1/openapi.json HTTP/1.1\r\n\r\n");
        for (String call : List.of("write", "get", "score", "score")) {
            JsonNode operation =
                    api.get("paths").get("/v1/datasets/{dataset}/" + call).get("post");
            JsonNode request = operation.at("/requestBody/content/application~1json");
            ObjectNode example = (ObjectNode) request.get("example");
            assertFits(api, request.get("schema"), example);
            assertFits(
                    api,
                    operation.at("/responses/200/content/application~1json/schema"),
                    body(post("members/" + call, example.toString())));
            assertFits(api, api.at("/components/schemas/Error"), body(post("members/" + call, "{}")));
            // The server's refusal of an unknown member lists those that it takes.
            JsonNode members = api.at(request.at("/schema/$ref").asText().substring(1) + "/properties");
            assertThat(gateway.http(post("members/" + call, "{'?':1}")))
                    .contains(ImmutableList.copyOf(members.fieldNames()).toString());
            example.remove("top_k");
        }
        assertFits(
                api,
                api.at("/paths/~1v1~1status/get/responses/200/content/application~1json/schema"),
                body("GET /v1/status HTTP/1.1\r\n\r\n"));
        JsonNode several = api.at("/paths/~1v1~1get/post");
        String gets =
                several.at("/requestBody/content/application~1json/example").toString();
        assertFits(api, several.at("/requestBody/content/application~1json/schema"), Json.parse(gets));
        assertFits(api, several.at("/responses/200/content/application~1json/schema"), body(postGets(gets)));
        assertThat(api.get("paths")).hasSize(21);
        assertThat(api.at("/components/schemas/Error/properties/error/properties/code/enum"))
                .map(JsonNode::asText)
                .contains("REVISION_REQUIRED", "REVISION_OUTDATED")
                .filteredOn(code -> !code.startsWith("REVISION_"))
                .map(ErrorCode::valueOf)
                .containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(ErrorCode.INTERRUPTED)));
    }

    private static void assertFits(JsonNode api, JsonNode schema, JsonNode document) {
        ObjectNode whole = schema.deepCopy();
        whole.set("$defs", api.at("/components/schemas"));
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(whole.toString().replace("#/components/schemas/", "#/$defs/"))
                        .validate(document))
                .isEmpty();
    }

    private JsonNode body(String request) throws IOException {
        String reply = TestGateway.exchange(gateway.httpPort, request);
        return Json.parse(reply.substring(reply.indexOf("\r\n\r\n")));
    }
}
