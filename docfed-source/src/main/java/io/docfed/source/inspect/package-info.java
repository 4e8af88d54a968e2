/** Drafts a federation file from the catalog of a relational database. */
@NullMarked
package io.docfed.source.inspect;

import org.jspecify.annotations.NullMarked;
