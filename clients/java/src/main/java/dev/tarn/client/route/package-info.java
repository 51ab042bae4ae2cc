/** Where each partition can be read, and how its servers are doing. Not part of the API. */
package dev.tarn.client.route;
