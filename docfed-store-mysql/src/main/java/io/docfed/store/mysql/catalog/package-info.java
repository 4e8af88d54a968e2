/** The tables of a MySQL or MariaDB database, and the conversion of their values. */
@NullMarked
package io.docfed.store.mysql.catalog;

import org.jspecify.annotations.NullMarked;
