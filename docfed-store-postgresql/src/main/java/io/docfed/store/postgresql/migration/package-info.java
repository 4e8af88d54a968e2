/** Opens the databases that earlier formats have written. */
@NullMarked
package io.docfed.store.postgresql.migration;

import org.jspecify.annotations.NullMarked;
