package dev.tarn.broker.kafka;

import java.util.Set;

/** A partition that holds its saves until the servers have a note that it lacks a region. */
public interface NoteWaiter {
    Set<String> regionsInSync();

    /** Called after each try to leave the note. */
    void trySaving();
}
