/** Carries out batch-gets. Not part of the API. */
package dev.tarn.client.read;
