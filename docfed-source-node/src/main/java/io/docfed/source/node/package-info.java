/** The process that serves one shard of a source. */
@NullMarked
package io.docfed.source.node;

import org.jspecify.annotations.NullMarked;
