/** Folds a key's partial writes since a cut into one delta, and lays that over a row. */
package dev.tarn.server.delta;
