/** Relational operators over tuples, in bounded memory. They read documents only through leaves. */
@NullMarked
package io.docfed.mediator.operator;

import org.jspecify.annotations.NullMarked;
