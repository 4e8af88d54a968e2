/** How a node divides its heap. */
@NullMarked
package io.docfed.model.memory;

import org.jspecify.annotations.NullMarked;
