/**
 * A mediator's services for each version of the cluster definition, and the switch between them.
 */
@NullMarked
package io.docfed.server.runtime;

import org.jspecify.annotations.NullMarked;
