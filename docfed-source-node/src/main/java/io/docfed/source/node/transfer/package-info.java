/** Moves whole shards: imports, exports and copies between replicas. */
@NullMarked
package io.docfed.source.node.transfer;

import org.jspecify.annotations.NullMarked;
