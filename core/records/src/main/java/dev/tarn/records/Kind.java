package dev.tarn.records;

import org.apache.avro.LogicalType;
import org.apache.avro.Schema;

/** An Avro type together with the logical type on it. A logical type that isn't listed counts as its plain type. */
enum Kind {
    NULL,
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    STRING,
    BYTES,
    FIXED,
    ENUM,
    ARRAY,
    MAP,
    RECORD,
    UNION,
    DECIMAL,
    UUID,
    DATE,
    TIME,
    TIMESTAMP,
    LOCAL_TIMESTAMP,
    DURATION;

    static Kind of(Schema schema) {
        LogicalType logical = schema.getLogicalType();
        if (logical == null) {
            return schema.getType() == Schema.Type.LONG && Times.durationUnit(schema) != null
                    ? DURATION
                    : plain(schema);
        }
        return switch (logical.getName()) {
            case "decimal" -> DECIMAL;
            case "uuid" -> UUID;
            case "date" -> DATE;
            case "time-millis", "time-micros" -> TIME;
            case "timestamp-millis", "timestamp-micros", "timestamp-nanos" -> TIMESTAMP;
            case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" -> LOCAL_TIMESTAMP;
            default -> plain(schema);
        };
    }

    boolean isInteger() {
        return this == INT || this == LONG;
    }

    boolean isNumber() {
        return isInteger() || this == FLOAT || this == DOUBLE || this == DECIMAL;
    }

    boolean isTemporal() {
        return this == DATE || this == TIME || this == TIMESTAMP || this == LOCAL_TIMESTAMP || this == DURATION;
    }

    private static Kind plain(Schema schema) {
        return switch (schema.getType()) {
            case NULL -> NULL;
            case BOOLEAN -> BOOLEAN;
            case INT -> INT;
            case LONG -> LONG;
            case FLOAT -> FLOAT;
            case DOUBLE -> DOUBLE;
            case STRING -> STRING;
            case BYTES -> BYTES;
            case FIXED -> FIXED;
            case ENUM -> ENUM;
            case ARRAY -> ARRAY;
            case MAP -> MAP;
            case RECORD -> RECORD;
            case UNION -> UNION;
        };
    }
}
