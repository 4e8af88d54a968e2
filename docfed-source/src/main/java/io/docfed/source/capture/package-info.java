/**
 * The interface between change data capture and the database of a live source's owner. A new kind
 * of database implements {@link io.docfed.source.capture.CaptureProvider}.
 */
package io.docfed.source.capture;
