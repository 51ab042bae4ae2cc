package dev.tarn.protocol;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure whose message is fit to show to a user. */
public class TarnException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public TarnException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public TarnException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    /** Without a stack trace. */
    protected TarnException(String message, ErrorCode code) {
        super(message, null, true, false);
        this.code = code;
    }

    /** For a failure that crosses the network. A stack trace would say nothing, and costs more than a read. */
    public static TarnException remote(ErrorCode code, String message) {
        return new TarnException(message, code);
    }

    /** Unwraps a future's failure. Anything but a TarnException counts as INTERNAL. */
    public static TarnException from(Throwable failure) {
        if ((failure instanceof CompletionException || failure instanceof ExecutionException)
                && failure.getCause() != null) {
            return from(failure.getCause());
        }
        return failure instanceof TarnException known
                ? known
                : new TarnException(ErrorCode.INTERNAL, failure.toString(), failure);
    }

    public ErrorCode code() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
