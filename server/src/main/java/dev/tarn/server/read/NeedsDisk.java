package dev.tarn.server.read;

/** Ends an answer on a network thread once it turns out to need the disk after all. The read is then set aside. */
final class NeedsDisk extends RuntimeException {
    private static final long serialVersionUID = 1;

    NeedsDisk() {
        super(null, null, false, false);
    }
}
