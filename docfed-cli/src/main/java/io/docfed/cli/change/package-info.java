/** Changes the definition of a running cluster. */
@NullMarked
package io.docfed.cli.change;

import org.jspecify.annotations.NullMarked;
