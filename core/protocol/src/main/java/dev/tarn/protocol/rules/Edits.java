package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Edit;
import dev.tarn.proto.InnerEdits;
import dev.tarn.proto.ServerEntry;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds how two messages differ, and makes the one from the other. It knows no field's meaning, so new fields need no code here. */
final class Edits {
    /**
     * The lists whose elements change one by one. Any other field is replaced or appended to, which a node can do without knowing it.
     * So adding a list here needs a new format.
     */
    private static final Set<FieldDescriptor> KEYED = Set.of(
            ClusterState.getDescriptor().findFieldByNumber(ClusterState.REGIONS_FIELD_NUMBER),
            ClusterState.getDescriptor().findFieldByNumber(ClusterState.SERVERS_FIELD_NUMBER),
            Dataset.getDescriptor().findFieldByNumber(Dataset.VERSIONS_FIELD_NUMBER),
            Dataset.getDescriptor().findFieldByNumber(Dataset.PUSHES_FIELD_NUMBER),
            Dataset.getDescriptor().findFieldByNumber(Dataset.PLACEMENTS_FIELD_NUMBER));

    static final Edit ADDED = Edit.newBuilder().setKind(Edit.Kind.ADDED).build();
    static final Edit REMOVED = Edit.newBuilder().setKind(Edit.Kind.REMOVED).build();

    private Edits() {}

    static boolean isEmpty(Edit edit) {
        return edit.equals(Edit.getDefaultInstance());
    }

    /** Puts the new values into {@code values}. */
    static Edit between(Message before, Message after, Message.Builder values) {
        Edit.Builder edit = Edit.newBuilder();
        boolean mapEntry = before instanceof MapEntry<?, ?> || before instanceof ServerEntry;
        for (FieldDescriptor field : before.getDescriptorForType().getFields()) {
            Object was = before.getField(field);
            Object now = after.getField(field);
            if (Objects.equals(was, now) && has(before, field) == has(after, field)) {
                continue;
            }
            if (KEYED.contains(field)
                    && keepsOrder(byKey(was).keySet(), byKey(now).keySet())) {
                edit.addInner(betweenLists(field, byKey(was), byKey(now), values));
            } else if (mapEntry && was instanceof Message inner) {
                Message.Builder innerValues = inner.newBuilderForType();
                edit.addInnerBuilder().setField(field.getNumber()).addEdits(between(inner, (Message) now, innerValues));
                values.setField(field, innerValues.build());
            } else if (was instanceof List<?> start
                    && now instanceof List<?> all
                    && all.size() > start.size()
                    && all.subList(0, start.size()).equals(start)) {
                edit.addAppended(field.getNumber());
                values.setField(field, all.subList(start.size(), all.size()));
            } else {
                edit.addReplaced(field.getNumber());
                copy(after, field, values);
            }
        }
        return edit.build();
    }

    private static InnerEdits betweenLists(
            FieldDescriptor field, Map<Object, Message> before, Map<Object, Message> after, Message.Builder values) {
        InnerEdits.Builder edits = InnerEdits.newBuilder().setField(field.getNumber());
        before.forEach((key, was) -> {
            Message now = after.get(key);
            if (!was.equals(now)) {
                Message.Builder element = was.newBuilderForType().setField(keyField(was), key);
                edits.addEdits(now == null ? REMOVED : between(was, now, element));
                values.addRepeatedField(field, element.build());
            }
        });
        after.forEach((key, now) -> {
            if (!before.containsKey(key)) {
                edits.addEdits(ADDED);
                values.addRepeatedField(field, now);
            }
        });
        return edits.build();
    }

    /** Whether the elements that stay come first, in their old order. */
    private static boolean keepsOrder(Set<Object> before, Set<Object> after) {
        return Iterables.elementsEqual(Sets.union(Sets.intersection(before, after), after), after);
    }

    @SuppressWarnings("unchecked") // A message's builder builds its own type.
    static <M extends Message> M apply(M before, Edit edit, M values) {
        if (isEmpty(edit)) {
            return before;
        }
        Message.Builder after = before.toBuilder();
        edit.getReplacedList().forEach(number -> clear(after, number));
        for (int number : Iterables.concat(edit.getReplacedList(), edit.getAppendedList())) {
            FieldDescriptor field = before.getDescriptorForType().findFieldByNumber(number);
            if (field != null) {
                copy(values, field, after);
            }
        }
        for (InnerEdits inner : edit.getInnerList()) {
            FieldDescriptor field = before.getDescriptorForType().findFieldByNumber(inner.getField());
            after.setField(
                    field,
                    field.isRepeated()
                            ? applyToList(byKey(before.getField(field)), inner, byKey(values.getField(field)))
                            : apply((Message) before.getField(field), inner.getEdits(0), (Message)
                                    values.getField(field)));
        }
        return (M) after.mergeUnknownFields(values.getUnknownFields()).build();
    }

    private static List<Message> applyToList(
            Map<Object, Message> elements, InnerEdits inner, Map<Object, Message> values) {
        Iterator<Edit> edits = inner.getEditsList().iterator();
        values.forEach((key, value) -> {
            Edit edit = edits.next();
            switch (edit.getKind()) {
                case ADDED -> elements.put(key, value);
                case REMOVED -> elements.remove(key);
                default -> elements.computeIfPresent(key, (unused, was) -> apply(was, edit, value));
            }
        });
        return List.copyOf(elements.values());
    }

    /** The field may be one of a later release. */
    private static void clear(Message.Builder message, int number) {
        FieldDescriptor field = message.getDescriptorForType().findFieldByNumber(number);
        if (field != null) {
            message.clearField(field);
        } else {
            message.setUnknownFields(
                    message.getUnknownFields().toBuilder().clearField(number).build());
        }
    }

    private static void copy(Message from, FieldDescriptor field, Message.Builder to) {
        if (from.getField(field) instanceof List<?> elements) {
            elements.forEach(element -> to.addRepeatedField(field, element));
        } else if (from.hasField(field)) {
            to.setField(field, from.getField(field));
        }
    }

    private static boolean has(Message message, FieldDescriptor field) {
        return field.isRepeated() || message.hasField(field);
    }

    private static Map<Object, Message> byKey(Object list) {
        Map<Object, Message> elements = new LinkedHashMap<>();
        for (Object element : (List<?>) list) {
            Message message = (Message) element;
            elements.put(message.getField(keyField(message)), message);
        }
        return elements;
    }

    private static FieldDescriptor keyField(Message element) {
        return element.getDescriptorForType().findFieldByNumber(1);
    }
}
