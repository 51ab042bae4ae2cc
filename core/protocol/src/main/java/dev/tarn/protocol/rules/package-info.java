/** The rules by which commands change the control state, and the fold that applies the control log. */
package dev.tarn.protocol.rules;
