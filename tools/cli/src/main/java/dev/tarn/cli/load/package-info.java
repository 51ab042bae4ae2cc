/** The options and the progress meter that the loading commands share. */
package dev.tarn.cli.load;
