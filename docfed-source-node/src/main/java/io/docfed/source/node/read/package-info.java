/** Answers subqueries. */
@NullMarked
package io.docfed.source.node.read;

import org.jspecify.annotations.NullMarked;
