/** A source node's data directory and open store. */
@NullMarked
package io.docfed.source.node.storage;

import org.jspecify.annotations.NullMarked;
