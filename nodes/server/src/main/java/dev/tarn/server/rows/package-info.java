/** What keys read as in one version: its layers, and readers and cursors over them. */
package dev.tarn.server.rows;
