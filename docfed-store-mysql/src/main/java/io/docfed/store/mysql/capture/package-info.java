/** Follows a MySQL or MariaDB database by its binary log. See journal/mysql-capture.md. */
@NullMarked
package io.docfed.store.mysql.capture;

import org.jspecify.annotations.NullMarked;
