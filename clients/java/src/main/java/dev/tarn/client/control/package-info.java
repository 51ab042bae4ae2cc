/** Follows the control state, and sends commands to the controllers. Not part of the API. */
package dev.tarn.client.control;
