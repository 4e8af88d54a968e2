/** The commit log's interface for mediators and sources. */
@NullMarked
package io.docfed.commitlog;

import org.jspecify.annotations.NullMarked;
