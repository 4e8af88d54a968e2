/** The states of a replica, and how it recovers its store. */
@NullMarked
package io.docfed.source.node.lifecycle;

import org.jspecify.annotations.NullMarked;
