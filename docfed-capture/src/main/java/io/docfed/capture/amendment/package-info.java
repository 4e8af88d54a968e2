/**
 * Amendments of a live source, by prepared transactions in its owner's database.
 * journal/live-amendments.md has the protocol and its invariants.
 */
@NullMarked
package io.docfed.capture.amendment;

import org.jspecify.annotations.NullMarked;
