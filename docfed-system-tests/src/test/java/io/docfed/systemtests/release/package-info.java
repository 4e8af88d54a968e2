/** Tests on the data directories and backups that earlier releases wrote. */
@NullMarked
package io.docfed.systemtests.release;

import org.jspecify.annotations.NullMarked;
