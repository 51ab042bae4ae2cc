package dev.tarn.broker.kafka;

import com.google.common.base.Throwables;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The private fields and methods of Kafka's objects, for where it offers no hook. */
public final class Fields {
    private Fields() {}

    public static Object get(Object owner, String name) {
        return get(owner.getClass(), owner, name);
    }

    /** Of a field that this superclass declares. */
    static Object get(Class<?> declaring, Object owner, String name) {
        try {
            return open(declaring, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw changed(owner, name, e);
        }
    }

    public static void set(Object owner, String name, @Nullable Object value) {
        set(owner.getClass(), owner, name, value);
    }

    /** Of a field that this superclass declares. */
    static void set(Class<?> declaring, Object owner, String name, @Nullable Object value) {
        try {
            open(declaring, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw changed(owner, name, e);
        }
    }

    /** Of the private methods of that name, the one whose parameters have just these arguments' classes. */
    static void call(Object owner, String name, Object... arguments) {
        try {
            Method method = owner.getClass()
                    .getDeclaredMethod(
                            name, Stream.of(arguments).map(Object::getClass).toArray(Class<?>[]::new));
            method.setAccessible(true);
            method.invoke(owner, arguments);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() != null) {
                Throwables.throwIfUnchecked(e.getCause());
            }
            throw changed(owner, name, e);
        }
    }

    private static Field open(Class<?> declaring, String name) throws NoSuchFieldException {
        Field field = declaring.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static IllegalStateException changed(Object owner, String name, Exception cause) {
        return new IllegalStateException(
                "This version of Kafka has no member " + name + " in "
                        + owner.getClass().getName(),
                cause);
    }
}
