/** The commands that load files as a version, and decide what becomes of a push. */
package dev.tarn.cli.push;
