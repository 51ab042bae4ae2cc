/**
 * The Java client's API. Start from {@link dev.tarn.client.TarnClient}. The packages below this one implement it, and any
 * release may change them.
 */
package dev.tarn.client;
