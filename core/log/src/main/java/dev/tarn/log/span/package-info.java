/**
 * The stream's dictionaries, which exist only in the log. A <em>span</em> is a short stretch of one partition. Its first packed puts are its
 * dictionary, and its later ones are stored against that. One rule keeps a dictionary for as long as a record needs it: the log never
 * starts inside a span. See journal/compression.md.
 */
@NullMarked
package dev.tarn.log.span;

import org.jspecify.annotations.NullMarked;
