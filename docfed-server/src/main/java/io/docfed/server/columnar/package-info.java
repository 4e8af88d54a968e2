/** Results as Parquet and Arrow files. */
@NullMarked
package io.docfed.server.columnar;

import org.jspecify.annotations.NullMarked;
