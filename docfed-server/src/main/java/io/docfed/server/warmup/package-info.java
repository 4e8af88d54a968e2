/** Compiles the query path before clients arrive. */
package io.docfed.server.warmup;
