/** The transactions that the owners of live sources commit directly in their own databases. */
@NullMarked
package io.docfed.benchmark.owner;

import org.jspecify.annotations.NullMarked;
