/** The changes between two commits of a mirror, in bounded memory. */
package io.docfed.capture.batch;
