/** Brings a source's definition into effect. */
@NullMarked
package io.docfed.source.node.definition;

import org.jspecify.annotations.NullMarked;
