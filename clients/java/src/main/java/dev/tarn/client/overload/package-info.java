/** Keeps a client from adding to its servers' overload. Not part of the API. */
package dev.tarn.client.overload;
