package dev.tarn.records;

import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;

/**
 * Something derived for each of a dataset's schemas. It is made on first use and given up if the heap runs short, so
 * a long history of schemas costs little more than its text.
 */
final class PerSchema<T> {
    private final AtomicReferenceArray<SoftReference<T>> slots;
    private final IntFunction<T> make;

    PerSchema(int schemas, IntFunction<T> make) {
        this.slots = new AtomicReferenceArray<>(schemas);
        this.make = make;
    }

    T get(int id) {
        if (id < 1 || id > slots.length()) {
            // It refuses the id, with the reason.
            return make.apply(id);
        }
        SoftReference<T> slot = slots.get(id - 1);
        T value = slot == null ? null : slot.get();
        if (value == null) {
            value = make.apply(id);
            slots.set(id - 1, new SoftReference<>(value));
        }
        return value;
    }
}
