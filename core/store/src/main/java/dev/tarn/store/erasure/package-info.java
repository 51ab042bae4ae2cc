/** Keeps erased keys out of a stream store and out of reads. */
package dev.tarn.store.erasure;
