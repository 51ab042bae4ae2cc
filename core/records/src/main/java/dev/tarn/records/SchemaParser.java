package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.avro.NameValidator;
import org.apache.avro.ParseContext;
import org.apache.avro.Schema;
import org.apache.avro.util.SchemaResolver;
import org.apache.avro.util.internal.Accessor;
import org.jspecify.annotations.Nullable;

/**
 * Runs Avro's parser in bounded time. A named type can be used twice at each level, so a short text can stand for a
 * huge tree, which Avro walks to resolve names and to check defaults. Each of those steps is measured before it runs.
 */
final class SchemaParser {
    static final int MAX_DECIMAL_DIGITS = 1000;

    private static final int MAX_TYPES = 100_000;
    private static final int MAX_DEFAULT_ITEMS = 1_000_000;
    private static final int BYTES_PER_ITEM = 16;

    private final UnaryOperator<Schema> definition;
    private int types;
    private long defaultItems;

    private SchemaParser(UnaryOperator<Schema> definition) {
        this.definition = definition;
    }

    static Schema parse(String text) {
        Schema schema;
        try {
            schema = Types.unchecked(() -> parseAndResolve(text));
        } catch (TarnException e) {
            throw e;
        } catch (RuntimeException e) {
            throw invalid(String.valueOf(e.getMessage()));
        }
        checkSize(schema);
        for (Schema.Field field : Types.allFields(schema)) {
            if (field.hasDefaultValue() && !field.schema().isValidDefault(Accessor.defaultValue(field))) {
                throw invalid("the default of '" + field.name() + "' is not " + Types.describe(field.schema()));
            }
        }
        return schema;
    }

    /** Bounds a schema's depth, its size and its defaults, and with them every walk over it. */
    static void checkSize(Schema schema) {
        SchemaParser size = new SchemaParser(type -> type);
        size.countTypes(schema, 0);
        for (Schema.Field field : Types.allFields(schema)) {
            size.countDefault(field.schema(), Accessor.defaultValue(field));
        }
    }

    private static Schema parseAndResolve(String text) {
        ParseContext context = new ParseContext(NameValidator.NO_VALIDATION);
        Schema schema = new Schema.Parser(context).setValidateDefaults(false).parseInternal(text);
        new SchemaParser(type -> definition(type, context)).countTypes(schema, 0);
        context.commit();
        return context.resolve(schema);
    }

    private static Schema definition(Schema type, ParseContext context) {
        if (!SchemaResolver.isUnresolvedSchema(type)) {
            return type;
        }
        String name = SchemaResolver.getUnresolvedSchemaName(type);
        Schema defined = context.getNamedSchema(name);
        if (defined == null) {
            throw invalid("it has no type named " + name);
        }
        return defined;
    }

    private void countTypes(Schema reference, int depth) {
        Limits.check("The nesting of the schema (which may not be recursive)", depth, Limits.NESTING_DEPTH);
        Limits.check("The number of types in the schema, counting each use", ++types, MAX_TYPES);
        Schema schema = definition.apply(reference);
        if (Kind.of(schema) == Kind.DECIMAL) {
            Limits.check("A decimal's precision", Types.decimal(schema).getPrecision(), MAX_DECIMAL_DIGITS);
        }
        for (Schema child : Types.children(schema)) {
            countTypes(child, schema.isUnion() ? depth : depth + 1);
        }
    }

    /** A record's default takes in the defaults of the fields that it leaves out. */
    private void countDefault(Schema schema, @Nullable JsonNode value) {
        if (value == null) {
            return;
        }
        int bytes = schema.getType() == Schema.Type.FIXED
                ? schema.getFixedSize()
                : value.isTextual() ? value.textValue().length() : 0;
        defaultItems += 1 + bytes / BYTES_PER_ITEM;
        Limits.check("The number of items in the schema's defaults", defaultItems, MAX_DEFAULT_ITEMS);
        switch (schema.getType()) {
            case UNION -> schema.getTypes().forEach(branch -> countDefault(branch, value));
            case ARRAY -> value.forEach(item -> countDefault(schema.getElementType(), item));
            case MAP -> value.forEach(item -> countDefault(schema.getValueType(), item));
            case RECORD -> {
                for (Schema.Field field : value.isObject() ? schema.getFields() : List.<Schema.Field>of()) {
                    defaultItems++;
                    countDefault(
                            field.schema(),
                            value.has(field.name()) ? value.get(field.name()) : Accessor.defaultValue(field));
                }
            }
            default -> {}
        }
    }

    private static Misfit invalid(String cause) {
        return new Misfit("The schema is not valid Avro: " + Ascii.truncate(cause, 500, "..."));
    }
}
