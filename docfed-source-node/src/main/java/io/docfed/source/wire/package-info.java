/** The messages between source nodes and their clients. */
@NullMarked
package io.docfed.source.wire;

import org.jspecify.annotations.NullMarked;
