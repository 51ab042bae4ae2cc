/** Encodes and shortens session tokens. Not part of the API. */
package dev.tarn.client.session;
