/** Query results as XLSX workbooks. */
@NullMarked
package io.docfed.server.spreadsheet;

import org.jspecify.annotations.NullMarked;
