/** Checks and saves the changes of amendments before they commit. */
@NullMarked
package io.docfed.source.node.prepare;

import org.jspecify.annotations.NullMarked;
