/** Brings the stream from the log to a partition's leader, and from there to its followers. */
package dev.tarn.server.replication;
