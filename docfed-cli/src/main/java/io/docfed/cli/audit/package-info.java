/** Reads the audit files that the mediators have moved to their storage. */
@NullMarked
package io.docfed.cli.audit;

import org.jspecify.annotations.NullMarked;
