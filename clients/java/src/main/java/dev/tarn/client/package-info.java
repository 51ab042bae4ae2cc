/** The Java client. Start from {@link dev.tarn.client.TarnClient}. */
package dev.tarn.client;
