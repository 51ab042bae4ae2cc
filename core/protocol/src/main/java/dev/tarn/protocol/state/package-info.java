/** Carries the control state from the controllers to servers and clients. */
package dev.tarn.protocol.state;
