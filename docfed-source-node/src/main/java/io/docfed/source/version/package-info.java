/** Snapshot reads above a store that holds only the latest state. */
@NullMarked
package io.docfed.source.version;

import org.jspecify.annotations.NullMarked;
