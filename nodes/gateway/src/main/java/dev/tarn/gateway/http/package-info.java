/** The HTTP API and the status page. */
package dev.tarn.gateway.http;
