package dev.tarn.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.ObjectArrays;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.AsOfRefusals;
import java.io.IOException;

/** The settings of a dataset that can change, as members of a request or an answer. 0 and "" stand for the defaults. */
final class JsonSettings {
    private JsonSettings() {}

    static String[] membersAnd(String... others) {
        return ObjectArrays.concat(
                others, new String[] {"keep", "rewind_ms", "checkpoint_ms", "retire_after_ms", "home"}, String.class);
    }

    static SetSettings parse(JsonObject body, String dataset) {
        if (body.has("rewind_ms")) {
            throw AsOfRefusals.rewind(dataset);
        }
        SetSettings.Builder settings = SetSettings.newBuilder();
        if (body.has("keep")) {
            settings.setKeep(body.count("keep"));
        }
        if (body.has("checkpoint_ms")) {
            settings.setCheckpointMs(body.millis("checkpoint_ms"));
        }
        if (body.has("retire_after_ms")) {
            settings.setRetireMs(body.millis("retire_after_ms"));
        }
        if (body.has("home")) {
            settings.setHomeRegion(body.text("home"));
        }
        return settings.build();
    }

    /** Those that differ from their defaults. */
    static void write(DatasetSpec spec, JsonGenerator out) throws IOException {
        writeUnlessZero("keep", spec.getKeep(), out);
        writeUnlessZero("checkpoint_ms", spec.getCheckpointMs(), out);
        writeUnlessZero("retire_after_ms", spec.getRetireMs(), out);
        writeUnlessZero("ttl_ms", spec.getTtlMs(), out);
        if (!spec.getHomeRegion().isEmpty()) {
            out.writeStringField("home", spec.getHomeRegion());
        }
    }

    private static void writeUnlessZero(String name, long value, JsonGenerator out) throws IOException {
        if (value != 0) {
            out.writeNumberField(name, value);
        }
    }
}
