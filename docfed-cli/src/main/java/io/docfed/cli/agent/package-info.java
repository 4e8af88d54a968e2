/** The process that runs the nodes of one machine, and may run the placement controller. */
@NullMarked
package io.docfed.cli.agent;

import org.jspecify.annotations.NullMarked;
