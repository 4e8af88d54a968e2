/** Compares a batch with the mirror, and stages the difference for a commit. */
package io.docfed.capture.mirror;
