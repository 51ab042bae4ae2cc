/** A stream store: one partition's streamed writes in segments, under an index of each key's last entry. */
package dev.tarn.store.stream;
