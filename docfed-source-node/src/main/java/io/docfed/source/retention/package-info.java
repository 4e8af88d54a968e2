/** Decides how far the commit log may expire captured changes. See journal/log-retention.md. */
@NullMarked
package io.docfed.source.retention;

import org.jspecify.annotations.NullMarked;
