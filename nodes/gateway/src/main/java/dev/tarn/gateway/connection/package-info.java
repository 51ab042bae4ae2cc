/** What a caller's connection needs in either protocol: its socket, its limits and its share of memory. */
package dev.tarn.gateway.connection;
