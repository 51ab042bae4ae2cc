package dev.tarn.records;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.avro.Schema;

/**
 * Pairs the branches of two unions. A schema that is no union is its own branch. The name of a record, enum or fixed
 * counts only where a union has several of them, because Parquet and Spark make their names up.
 */
final class Branches {
    static final int NONE = -1;

    private Branches() {}

    /** The index of the other union's branch that is the same type as {@code branch}, or {@link #NONE}. */
    static int same(Schema union, Schema branch, Schema other) {
        List<Schema> others = Types.branches(other);
        Integer exact = other.isUnion() ? other.getIndexNamed(branch.getFullName()) : null;
        if (exact != null && Types.same(branch, others.get(exact))) {
            return exact;
        }
        if (!other.isUnion() && Types.same(branch, other) && other.getFullName().equals(branch.getFullName())) {
            return 0;
        }
        if (!Types.isNamed(branch)) {
            return NONE;
        }
        if (!hasSeveral(union, branch) && !hasSeveral(other, branch)) {
            return only(others, to -> Types.same(branch, to));
        }
        int named = only(others, to -> isFree(union, branch, to) && to.getName().equals(branch.getName()));
        return named != NONE ? named : only(others, to -> isFree(union, branch, to) && Names.sameType(branch, to));
    }

    /** For a record that no name pairs: the one unpaired record that has the same fields, or {@link #NONE}. */
    static int sameFields(Schema union, Schema branch, Schema other) {
        return only(
                Types.branches(other),
                to -> to.getType() == Schema.Type.RECORD
                        && isFree(union, branch, to)
                        && to.getFields().size() == branch.getFields().size()
                        && branch.getFields().stream().allMatch(field -> Names.find(to, field.name()) != null));
    }

    /** Whether {@code to} is of the branch's type, and no other branch of the union has its name. */
    static boolean isFree(Schema union, Schema branch, Schema to) {
        return Types.same(branch, to) && !(union.isUnion() && union.getIndexNamed(to.getFullName()) != null);
    }

    static int first(List<Schema> branches, Predicate<Schema> test) {
        for (int i = 0; i < branches.size(); i++) {
            if (test.test(branches.get(i))) {
                return i;
            }
        }
        return NONE;
    }

    static int only(List<Schema> branches, Predicate<Schema> test) {
        List<Integer> found = new ArrayList<>(1);
        for (int i = 0; i < branches.size(); i++) {
            if (test.test(branches.get(i))) {
                found.add(i);
            }
        }
        return found.size() == 1 ? found.get(0) : NONE;
    }

    private static boolean hasSeveral(Schema union, Schema like) {
        return Types.branches(union).stream()
                        .filter(branch -> branch.getType() == like.getType())
                        .count()
                > 1;
    }
}
