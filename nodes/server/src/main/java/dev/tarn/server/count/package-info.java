/**
 * Tells a writer what its writes found, for the counts that Redis's commands return. The writer has some replicas watch its keys,
 * saves its writes, and then asks about their offsets. Nothing is logged or stored for that.
 */
package dev.tarn.server.count;
