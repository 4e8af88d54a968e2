/** Records and verifies the rows that an external database holds without a commit. */
@NullMarked
package io.docfed.source.node.baseline;

import org.jspecify.annotations.NullMarked;
