package dev.tarn.records;

import java.nio.ByteBuffer;

/** What a write gave one field, with the schema that it wrote under: a value, an amount to add, or items to append. */
public record FieldPart(int schemaId, String name, ByteBuffer bytes) {}
