package dev.tarn.push.write;

import com.google.common.base.Utf8;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change.Kind;

/**
 * Names the writes of a row. A row has at most one of each kind, so the kind tells them apart. Their places would not
 * do: a column that joins the schema can put a set before the others.
 */
final class WriteIds {
    /** Comes before the kind, and is doubled where a user's id has it, so that no other id gives the same text. */
    private static final String MARK = "\u001f";

    private WriteIds() {}

    /** The write that the rules are about keeps the user's id as it is, so that it repeats one from any client. */
    static String ofUser(String id, Change change, WriteRules rules) {
        if (id.isEmpty()) {
            throw new TarnException(ErrorCode.INVALID, "the id is empty");
        }
        Kind main = !rules.add().isEmpty() ? Kind.ADD : !rules.append().isEmpty() ? Kind.APPEND : Kind.SET;
        String own = id.replace(MARK, MARK + MARK)
                + (change.kind() == main || change.kind() == Kind.WHOLE ? "" : MARK + letter(change.kind()));
        try {
            Limits.check("An id's size in bytes", Utf8.encodedLength(own), Limits.WRITE_ID_BYTES);
        } catch (IllegalArgumentException e) {
            throw new TarnException(ErrorCode.INVALID, "the id has half of a surrogate pair", e);
        }
        return own;
    }

    private static char letter(Kind kind) {
        return switch (kind) {
            case WHOLE -> 'w';
            case SET -> 's';
            case ADD -> 'a';
            case APPEND -> 'l';
        };
    }
}
