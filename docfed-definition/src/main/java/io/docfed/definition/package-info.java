/**
 * The cluster definition, and its versions in the commit log. See journal/cluster-definition.md.
 */
@NullMarked
package io.docfed.definition;

import org.jspecify.annotations.NullMarked;
