/** The longer operations behind {@link dev.tarn.client.Admin}. Not part of the API. */
package dev.tarn.client.admin;
