/** Decides whether the managed databases that outlived their commit log hold whole commits. */
@NullMarked
package io.docfed.source.node.recovery;

import org.jspecify.annotations.NullMarked;
