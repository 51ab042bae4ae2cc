package dev.tarn.status;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import java.util.List;

/** What the command line and HTTP say of an erasure. */
public final class ErasureRows {
    private ErasureRows() {}

    /** The others are the datasets with the same key columns that the call has left alone. */
    public static ObjectNode saved(long number, Session session, List<String> others) {
        ObjectNode row =
                JsonNodeFactory.instance.objectNode().put("erasure", number).put("session", session.token());
        others.forEach(row.putArray("same_key_in")::add);
        return row;
    }

    public static ObjectNode status(long number, ErasureAdmin.Status status) {
        ObjectNode row =
                JsonNodeFactory.instance.objectNode().put("erasure", number).put("purged", status.purged());
        status.waitingFor().forEach(row.putArray("waiting_for")::add);
        return row;
    }
}
