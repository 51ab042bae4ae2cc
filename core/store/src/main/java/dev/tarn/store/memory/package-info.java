/** Memory off the heap: who owns it, how much there is, and how it is read by address. */
package dev.tarn.store.memory;
