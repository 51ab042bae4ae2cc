/** The calls on datasets that both protocols make, with the caller's rights and sessions. */
package dev.tarn.gateway.datasets;
