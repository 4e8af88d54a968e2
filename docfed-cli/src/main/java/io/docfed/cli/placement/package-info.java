/** The commands that change a running cluster's machines and replicas. */
@NullMarked
package io.docfed.cli.placement;

import org.jspecify.annotations.NullMarked;
