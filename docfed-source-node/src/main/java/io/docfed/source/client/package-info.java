/** How a mediator calls sources. */
@NullMarked
package io.docfed.source.client;

import org.jspecify.annotations.NullMarked;
