/** The protocol that validates a plan and then activates or aborts it. */
@NullMarked
package io.docfed.definition.change;

import org.jspecify.annotations.NullMarked;
