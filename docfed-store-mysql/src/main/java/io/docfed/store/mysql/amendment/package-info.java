/** Writes amendments in XA transactions. See journal/mysql-amendments.md. */
@NullMarked
package io.docfed.store.mysql.amendment;

import org.jspecify.annotations.NullMarked;
