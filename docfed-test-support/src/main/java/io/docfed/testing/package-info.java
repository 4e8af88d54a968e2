/** Fixtures that the tests of several modules share. */
@NullMarked
package io.docfed.testing;

import org.jspecify.annotations.NullMarked;
