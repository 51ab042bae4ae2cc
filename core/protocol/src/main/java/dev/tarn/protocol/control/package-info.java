/** Questions about a control state. Nothing here changes one. */
package dev.tarn.protocol.control;
