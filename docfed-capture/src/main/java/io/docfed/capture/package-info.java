/**
 * Turns the transactions of a live source's owner into commits, for any kind of database.
 * journal/live-capture.md has the invariants and the protocol.
 */
package io.docfed.capture;
