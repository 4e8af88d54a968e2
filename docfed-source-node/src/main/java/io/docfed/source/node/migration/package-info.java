/** Reads what earlier releases have stored, outside the ordinary recovery. */
@NullMarked
package io.docfed.source.node.migration;

import org.jspecify.annotations.NullMarked;
