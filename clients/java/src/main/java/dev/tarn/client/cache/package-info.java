/** Holds recent answers. Not part of the API. */
package dev.tarn.client.cache;
