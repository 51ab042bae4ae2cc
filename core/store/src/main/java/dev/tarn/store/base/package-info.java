/** A base: one partition of one push, loaded from its blocks, sealed and indexed, and then never changed. */
package dev.tarn.store.base;
