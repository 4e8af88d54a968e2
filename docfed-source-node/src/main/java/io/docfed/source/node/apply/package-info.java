/** Applies the log's commits to a shard's store. */
@NullMarked
package io.docfed.source.node.apply;

import org.jspecify.annotations.NullMarked;
