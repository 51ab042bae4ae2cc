package dev.tarn.protocol.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

public enum Role {
    LOG,
    CONTROLLER,
    SERVER,
    GATEWAY;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
