/** Makes the entries of checkpoints, merged patches and backups from a version's rows. */
package dev.tarn.server.layer;
