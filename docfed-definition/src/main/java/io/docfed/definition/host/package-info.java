/** How a node follows the versions of the definition, and holds its calls while it switches. */
@NullMarked
package io.docfed.definition.host;

import org.jspecify.annotations.NullMarked;
