package dev.tarn.protocol.get;

/** A whole value that the caller has from an earlier reply, of the same version. A server may confirm it, unsent. */
public interface HeldValue {
    /** As in {@link GetReply#positions}. */
    long position();

    /** In an array of its own. */
    byte[] copy();
}
