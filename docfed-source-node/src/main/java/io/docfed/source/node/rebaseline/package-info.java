/** Accepts an external database as it stands, after comparing it with the commit log. */
@NullMarked
package io.docfed.source.node.rebaseline;

import org.jspecify.annotations.NullMarked;
