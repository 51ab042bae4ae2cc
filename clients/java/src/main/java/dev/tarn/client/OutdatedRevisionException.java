package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.Revisions;

/** A change named a revision that is no longer the dataset's, and was not made. */
public final class OutdatedRevisionException extends TarnException {
    private static final long serialVersionUID = 1;

    public OutdatedRevisionException(String dataset) {
        super(ErrorCode.CONFLICT, Revisions.outdated(dataset));
    }
}
