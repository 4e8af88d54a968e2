/** What the log keeps for each live source. journal/live-capture.md has the protocol. */
package io.docfed.commitlog.capture;
