package dev.tarn.records;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Enums;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads JSON with no number rounded, and within the limits. Use it for the JSON that is given to the codecs. */
public final class Json {
    /** Room for the request around a value. */
    private static final int ENVELOPE_DEPTH = 4;
    /** A token takes up to 80 bytes in a tree, and one tree may take half the heap. */
    private static final long MAX_TOKENS = Runtime.getRuntime().maxMemory() / 160;

    /** JSON repeats the names of fields, so it can be a thousand times the size of its value. */
    private static final long MAX_WRITTEN_BYTES =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 6);

    private static final int MIN_BYPASSING_BYTES = 128;

    private static final ObjectMapper MAPPER = JsonMapper.builder(writingWholeCharacters()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(Limits.NESTING_DEPTH + ENVELOPE_DEPTH)
                            .maxStringLength(Limits.REQUEST_BYTES)
                            .build())
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                    .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    /** Something that writes itself as JSON. */
    public interface Content {
        void writeTo(JsonGenerator json) throws IOException;
    }

    private Json() {}

    /** An application may have Jackson 2.17, which lacks the feature, and escapes such characters instead. */
    private static JsonFactoryBuilder writingWholeCharacters() {
        JsonFactoryBuilder factory = new JsonFactoryBuilder();
        Enums.getIfPresent(JsonWriteFeature.class, "COMBINE_UNICODE_SURROGATES_IN_UTF8")
                .toJavaUtil()
                .ifPresent(factory::enable);
        return factory;
    }

    public static JsonNode parse(String text) {
        return parse(text.getBytes(StandardCharsets.UTF_8));
    }

    public static JsonNode parse(byte[] text) {
        try (JsonParser parser = new ExactNumbers(MAPPER.createParser(text))) {
            JsonNode node = MAPPER.readTree(parser);
            if (node == null) {
                throw new Misfit("Not valid JSON: it is empty");
            }
            return node;
        } catch (StreamConstraintsException e) {
            String cause = e.getOriginalMessage().replaceAll(", from `.*`", "");
            throw new TarnException(ErrorCode.TOO_LARGE, "The JSON is past a limit: " + cause);
        } catch (JsonProcessingException e) {
            String where =
                    e.getLocation() == null ? "" : " at " + e.getLocation().offsetDescription();
            throw new Misfit("Not valid JSON" + where + ": " + withoutJacksonAdvice(e.getOriginalMessage()));
        } catch (IOException | NumberFormatException e) {
            throw new Misfit("Not valid JSON: " + e.getMessage());
        }
    }

    /** As UTF-8. */
    public static byte[] write(Content content) {
        return write(content, 32);
    }

    static byte[] write(Content content, int expectedBytes) {
        return write(content, expectedBytes, MAX_WRITTEN_BYTES);
    }

    /** Throws TOO_LARGE as soon as it passes the most. */
    public static byte[] write(Content content, int expectedBytes, long mostBytes) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(expectedBytes) {
            @Override
            public synchronized void write(byte[] bytes, int start, int length) {
                Limits.check("The size in bytes of the JSON", (long) count + length, mostBytes);
                super.write(bytes, start, length);
            }
        };
        write(content, out);
        return out.toByteArray();
    }

    /** As UTF-8. Closes the stream. */
    public static void write(Content content, OutputStream out) {
        try (JsonGenerator json = MAPPER.createGenerator(out)) {
            content.writeTo(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes what is JSON already. Jackson would copy a long text by the character. */
    public static void writeRaw(byte[] utf8, JsonGenerator json) throws IOException {
        if (json.getOutputTarget() instanceof OutputStream out && utf8.length >= MIN_BYPASSING_BYTES) {
            // The empty value brings the comma that may be due.
            json.writeRawValue("");
            json.flush();
            out.write(utf8);
        } else {
            json.writeRawValue(new String(utf8, StandardCharsets.UTF_8));
        }
    }

    private static String withoutJacksonAdvice(String message) {
        return message.replaceAll("(?s)( for `| \\(bound as| \\(start marker| \\(for \\w+ starting).*", "");
    }

    /** Short numbers stay doubles, which hold them exactly, are fast, and keep the sign of -0.0. It also counts tokens. */
    private static final class ExactNumbers extends JsonParserDelegate {
        private static final int DOUBLE_DIGITS = 15;

        private long tokens;

        ExactNumbers(JsonParser parser) {
            super(parser);
        }

        @Override
        public JsonToken nextToken() throws IOException {
            Limits.check("The JSON's count of tokens", ++tokens, MAX_TOKENS);
            return super.nextToken();
        }

        @Override
        public NumberTypeFP getNumberTypeFP() throws IOException {
            String text = getText();
            boolean plain = text.length() <= DOUBLE_DIGITS && text.indexOf('e') < 0 && text.indexOf('E') < 0;
            return plain ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
        }
    }
}
