/**
 * The life cycle of a client request on any protocol: admission, cancellation, metrics and audit.
 */
@NullMarked
package io.docfed.server.request;

import org.jspecify.annotations.NullMarked;
