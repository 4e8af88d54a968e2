/** The storage of the document cache, and the proof that an entry is current. */
@NullMarked
package io.docfed.mediator.cache;

import org.jspecify.annotations.NullMarked;
