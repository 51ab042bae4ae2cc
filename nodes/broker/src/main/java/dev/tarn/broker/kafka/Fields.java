package dev.tarn.broker.kafka;

import java.lang.reflect.Field;

/** The private fields of Kafka's objects, for where it offers no hook. */
public final class Fields {
    private Fields() {}

    public static Object get(Object owner, String name) {
        try {
            return open(owner, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw changed(owner, name, e);
        }
    }

    static void set(Object owner, String name, Object value) {
        try {
            open(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw changed(owner, name, e);
        }
    }

    private static Field open(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static IllegalStateException changed(Object owner, String name, Exception cause) {
        return new IllegalStateException(
                "This version of Kafka has no field " + name + " in "
                        + owner.getClass().getName(),
                cause);
    }
}
