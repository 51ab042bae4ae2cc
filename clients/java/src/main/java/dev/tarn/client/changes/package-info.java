/** Asks replicas for a dataset's changes, and keeps a consumer's place in its token. Not part of the API. */
package dev.tarn.client.changes;
