/** Finds keys in a version's stream store and bases, and reads their entries. */
package dev.tarn.store.lookup;
