/** Interprets the commits of earlier formats, which the archive keeps as they were written. */
@NullMarked
package io.docfed.commitlog.migration;

import org.jspecify.annotations.NullMarked;
