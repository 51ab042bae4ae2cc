/** Remembers writes' ids in a stream store, so that a repeated write counts once. */
package dev.tarn.store.ids;
