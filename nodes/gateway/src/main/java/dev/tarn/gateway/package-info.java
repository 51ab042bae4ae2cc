/** Starts a gateway, which serves HTTP and the Redis protocol through a client in its own region. */
package dev.tarn.gateway;
