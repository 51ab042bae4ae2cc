package dev.tarn.client.write;

import dev.tarn.protocol.TarnException;
import java.util.Optional;

/** Someone on whose behalf a client writes, and who may give up at any time. Any thread may ask, and no method may block. */
public interface RemoteCaller {
    /** For so long, the caller may have been gone unnoticed. Ask this before {@link #refusalIfGone}. */
    long doubtMs();

    Optional<TarnException> refusalIfGone();

    /** Says that a write waits for the doubt to shrink. */
    void lookAgain();
}
