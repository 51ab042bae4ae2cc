/** The Redis protocol. */
package dev.tarn.gateway.redis;
