package dev.tarn.testing;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;

/** How one run of the command line ended. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** Fails unless standard output is exactly one JSON document. */
    public JsonNode json() {
        try {
            return JSON.readValue(stdout, JsonNode.class);
        } catch (JsonProcessingException e) {
            throw new AssertionError("Expected one JSON document: " + this, e);
        }
    }
}
