/** The commands that stream files and topics, and list their feeds. */
package dev.tarn.cli.write;
