package dev.tarn.security;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HotKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a message what may quote a dataset's rows or files, unless the caller has a right on that dataset.
 *
 * <p>Such fields are marked {@code debug_redact} in the protocol. A field's dataset is the nearest one around it, or
 * the one that a {@code dataset} or {@code dataset_id} around it names. With none, it is for those who may see all.
 *
 * @param datasetNames by id
 */
public record Redaction(Caller caller, LongFunction<@Nullable String> datasetNames) {
    private static final String HIDDEN = "(hidden: it needs a right on the dataset)";
    /** For each type, its fields that are marked or may hold one that is. The rest of a state is never walked. */
    private static final Map<Descriptor, List<FieldDescriptor>> SENSITIVE = new ConcurrentHashMap<>();

    public boolean hidesNothing() {
        return caller.may(Right.READ, Rights.EVERYTHING);
    }

    @SuppressWarnings("unchecked") // A message's builder builds its own type.
    public <M extends Message> M apply(M message) {
        return hidesNothing() ? message : (M) redact(message, maySee(Rights.EVERYTHING));
    }

    private Message redact(Message message, boolean visibleAround) {
        String dataset = datasetOf(message);
        boolean visible = dataset == null ? visibleAround : maySee(dataset);
        Message.Builder redacted = message.toBuilder();
        for (FieldDescriptor field : sensitiveFields(message.getDescriptorForType())) {
            if (field.getOptions().getDebugRedact()) {
                if (!visible || (isKeysRead(field) && (dataset == null || !caller.may(Right.READ, dataset)))) {
                    hide(field, redacted);
                }
            } else if (field.isRepeated()) {
                List<Message> items = ((List<?>) message.getField(field))
                        .stream().map(item -> redact((Message) item, visible)).toList();
                redacted.setField(field, items);
            } else if (message.hasField(field)) {
                redacted.setField(field, redact((Message) message.getField(field), visible));
            }
        }
        return redacted.build();
    }

    /** What others read is no business of a writer's. */
    private static boolean isKeysRead(FieldDescriptor field) {
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                && field.getMessageType().equals(HotKey.getDescriptor());
    }

    private static void hide(FieldDescriptor field, Message.Builder message) {
        if (!field.isRepeated() && field.getType() == FieldDescriptor.Type.STRING && message.hasField(field)) {
            message.setField(field, HIDDEN);
        } else {
            message.clearField(field);
        }
    }

    private boolean maySee(String dataset) {
        return caller.may(Right.READ, dataset) || caller.may(Right.WRITE, dataset);
    }

    private @Nullable String datasetOf(Message message) {
        if (message instanceof Dataset dataset && dataset.hasSpec()) {
            return dataset.getSpec().getName();
        }
        FieldDescriptor name = message.getDescriptorForType().findFieldByName("dataset");
        if (name != null && message.getField(name) instanceof String text) {
            return text;
        }
        FieldDescriptor id = message.getDescriptorForType().findFieldByName("dataset_id");
        return id == null ? null : datasetNames.apply((Long) message.getField(id));
    }

    private static List<FieldDescriptor> sensitiveFields(Descriptor type) {
        return SENSITIVE.computeIfAbsent(
                type,
                unused -> type.getFields().stream()
                        .filter(field -> isSensitive(field, new HashSet<>()))
                        .toList());
    }

    private static boolean isSensitive(FieldDescriptor field, Set<Descriptor> seen) {
        return field.getOptions().getDebugRedact()
                || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                        && seen.add(field.getMessageType())
                        && field.getMessageType().getFields().stream().anyMatch(inner -> isSensitive(inner, seen)));
    }
}
