package dev.tarn.security;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** A node or a user that has proved who it is. A node may do anything. A gateway counts as a user with all rights. */
public record Caller(String name, boolean isNode, Rights rights) {
    /** On a plain cluster. */
    public static final Caller ANYONE = new Caller("anyone", false, Rights.ALL);

    public boolean may(Right right, String dataset) {
        return rights.allow(right, dataset);
    }

    /** Throws FORBIDDEN. */
    public void require(Right right, String dataset) {
        if (!may(right, dataset)) {
            String what = dataset.equals(Rights.EVERYTHING) ? "the whole cluster" : "dataset " + dataset;
            throw new TarnException(ErrorCode.FORBIDDEN, "User " + name + " lacks the " + right + " right on " + what);
        }
    }

    /** Throws FORBIDDEN. */
    public void requireNode() {
        if (!isNode) {
            throw new TarnException(
                    ErrorCode.FORBIDDEN, "Only a node may make this call, and " + name + " is a user or a gateway");
        }
    }
}
