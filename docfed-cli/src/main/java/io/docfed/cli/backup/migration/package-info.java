/** What the backups of earlier formats do not hold or do not record. */
@NullMarked
package io.docfed.cli.backup.migration;

import org.jspecify.annotations.NullMarked;
