/** Copies of shards in files. */
@NullMarked
package io.docfed.source.backup;

import org.jspecify.annotations.NullMarked;
