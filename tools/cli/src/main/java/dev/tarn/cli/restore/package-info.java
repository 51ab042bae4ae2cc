/** The command that loads a backup. */
package dev.tarn.cli.restore;
