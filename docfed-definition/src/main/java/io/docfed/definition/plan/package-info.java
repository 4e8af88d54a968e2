/** Compares two definitions: the steps between them, and the nodes that must validate those. */
@NullMarked
package io.docfed.definition.plan;

import org.jspecify.annotations.NullMarked;
