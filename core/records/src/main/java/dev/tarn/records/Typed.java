package dev.tarn.records;

import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Avro's generic data with the type that its source gave it. It may stand for a field's value in an update. */
public record Typed(Schema type, @Nullable Object value) {}
