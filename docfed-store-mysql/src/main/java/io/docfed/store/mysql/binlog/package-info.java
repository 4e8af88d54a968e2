/** The formats of the binary log. Nothing here knows a source's mapping. */
@NullMarked
package io.docfed.store.mysql.binlog;

import org.jspecify.annotations.NullMarked;
