/**
 * A client of the MySQL protocol. The JDBC drivers are licensed under the GPL or the LGPL, and
 * cannot read the binary log.
 */
@NullMarked
package io.docfed.store.mysql.protocol;

import org.jspecify.annotations.NullMarked;
