/** Appends writes to the stream log, in order and each once. Not part of the API. */
package dev.tarn.client.write;
