/** Files of checksummed frames, which bases and stream stores append to, read back and map. */
package dev.tarn.store.file;
