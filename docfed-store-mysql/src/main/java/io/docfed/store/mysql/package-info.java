/** MySQL and MariaDB databases as live sources. */
@NullMarked
package io.docfed.store.mysql;

import org.jspecify.annotations.NullMarked;
