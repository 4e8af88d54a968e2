/** Binds a view to tables and columns, and writes exact SQL conditions on them. */
@NullMarked
package io.docfed.store.postgresql.table;

import org.jspecify.annotations.NullMarked;
