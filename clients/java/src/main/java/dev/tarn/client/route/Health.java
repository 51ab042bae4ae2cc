package dev.tarn.client.route;

/** What a client has observed of a server, best first. Only a probe that is answered in time makes a suspect WELL again. */
public enum Health {
    WELL,
    /** An answer took longer than a hiccup explains. */
    SLOW,
    /** There may be no connection to it yet, so its first answer may take a handshake. */
    NEW,
    /** It answers, but not usefully: it lags badly, is catching up, or is broken. */
    STALE,
    /** It owes answers, and has been silent for longer than a hiccup. */
    SILENT,
    /** A call failed, or it has long been silent. */
    DOWN
}
