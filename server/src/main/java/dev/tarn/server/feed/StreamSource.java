package dev.tarn.server.feed;

/** Feeds a replica's stream store from the moment it is made until it is closed. */
sealed interface StreamSource permits LogReader, PeerReader {
    void close();
}
