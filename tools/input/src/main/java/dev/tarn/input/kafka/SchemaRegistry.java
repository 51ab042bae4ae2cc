package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.net.UrlEscapers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches Avro schemas through Confluent's HTTP interface. No failure here is a message's fault, so none lets a message
 * be skipped.
 */
public final class SchemaRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_WAIT = Duration.ofSeconds(1);
    private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");

    private final List<URI> servers;
    private final Map<String, String> settings;
    private final Confirmed confirmed;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    /** Until then a silent address is more likely wrong than down, and isn't waited for. */
    private boolean hasAnswered;

    /**
     * @param urls of one registry's servers, with commas between them
     * @param settings the consumer's, which may have a login under the names that Confluent's clients use
     */
    public SchemaRegistry(String urls, Map<String, String> settings, Confirmed confirmed) {
        this.confirmed = confirmed;
        this.settings = settings;
        if (!Splitter.on(',').splitToStream(urls).allMatch(url -> url.matches("https?://[^@/]+(/.*)?"))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "--schema-registry takes URLs such as http://registry:8081. Give a login"
                            + " as basic.auth.user.info or bearer.auth.token in --consumer-config");
        }
        servers = Splitter.on(',')
                .splitToStream(urls)
                .map(url -> URI.create(url.endsWith("/") ? url : url + "/"))
                .toList();
    }

    /**
     * Blocks for as long as a registry that has answered before is away. An id is unique only within a context, so the registry
     * prefers the context in which the subject has it.
     */
    Schema fetch(int id, String subject) {
        return fetch("schemas/ids/" + id + "?subject="
                + UrlEscapers.urlFormParameterEscaper().escape(subject));
    }

    Schema fetch(UUID guid) {
        return fetch("schemas/guids/" + guid);
    }

    private Schema fetch(String path) {
        try {
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            return parse(path, parser, new HashSet<>());
        } catch (AvroRuntimeException e) {
            throw new OptionNeeded("the registry's schema at " + path + " is not valid Avro: " + e.getMessage());
        }
    }

    /** The parser keeps the named types of the schemas that this one refers to. */
    private Schema parse(String path, Schema.Parser parser, Set<String> referred) {
        JsonNode entry = get(path);
        String type = entry.path("schemaType").asText("AVRO");
        if (!type.equals("AVRO")) {
            throw new OptionNeeded("the registry has a " + type + " schema at " + path + ", and only Avro can be read");
        }
        requireNoTransform(entry.path("ruleSet"), path);
        for (JsonNode reference : entry.path("references")) {
            if (referred.add(reference.path("name").asText())) {
                String subject = UrlEscapers.urlPathSegmentEscaper()
                        .escape(inContextOf(entry, reference.path("subject").asText()));
                var _ = parse(
                        "subjects/" + subject + "/versions/"
                                + reference.path("version").asInt() + "?deleted=true",
                        parser,
                        referred);
            }
        }
        return parser.parse(entry.path("schema").asText());
    }

    /** Readers are meant to apply such a rule, as to decrypt a field. */
    private void requireNoTransform(JsonNode rules, String path) {
        for (JsonNode rule : Iterables.concat(rules.path("domainRules"), rules.path("encodingRules"))) {
            if (rule.path("kind").asText("TRANSFORM").equals("TRANSFORM")
                    && rule.path("mode").asText("WRITEREAD").endsWith("READ")
                    && !rule.path("disabled").asBoolean()
                    && !confirmed.has(Check.REGISTRY_RULES)) {
                throw new OptionNeeded("the registry's schema at " + path + " has the rule '"
                        + rule.path("name").asText()
                        + "', by which readers decrypt or change its values, and Tarn applies no rules. Feed it from a topic with the plain values. To store them as they were sent, add "
                        + Check.REGISTRY_RULES.flag());
            }
        }
    }

    /** A reference that names no context means that of the schema which has it. */
    private static String inContextOf(JsonNode entry, String subject) {
        Matcher context = CONTEXT.matcher(entry.path("subject").asText());
        return context.lookingAt() && !CONTEXT.matcher(subject).lookingAt() ? context.group() + subject : subject;
    }

    private JsonNode get(String path) {
        while (true) {
            String failure = "";
            for (URI server : servers) {
                try {
                    return ask(server.resolve(path));
                } catch (IOException e) {
                    failure = "the schema registry at " + server + " doesn't answer: " + e.getMessage();
                }
            }
            if (!hasAnswered) {
                throw new OptionNeeded(failure);
            }
            LOG.warn("Waiting, since {}", failure);
            Uninterruptibles.sleepUninterruptibly(RETRY_WAIT);
        }
    }

    private JsonNode ask(URI address) throws IOException {
        HttpResponse<byte[]> reply = send(address);
        int status = reply.statusCode();
        if (status >= 500 || status == 429 || status == 408) {
            throw new IOException("status " + status);
        }
        if (status != 200) {
            throw new OptionNeeded(
                    address + " gives status " + status
                            + (status == 401 || status == 403
                                    ? ". Give a login as basic.auth.user.info or bearer.auth.token in --consumer-config"
                                    : ". Is it the producers' registry? If this message is damaged, move the group past it with Kafka's tools"));
        }
        hasAnswered = true;
        try {
            return Json.parse(reply.body());
        } catch (TarnException e) {
            throw new OptionNeeded(address + " gives no JSON. Is it a schema registry?");
        }
    }

    private HttpResponse<byte[]> send(URI address) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(address);
        String login = settings.get("basic.auth.user.info");
        String token = settings.get("bearer.auth.token");
        if (login != null) {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        } else if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        try {
            // A request's own timeout ends with the headers.
            return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new IOException(e.getCause());
        }
    }
}
