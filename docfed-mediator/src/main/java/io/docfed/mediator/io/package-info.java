/** Temporary files. */
@NullMarked
package io.docfed.mediator.io;

import org.jspecify.annotations.NullMarked;
