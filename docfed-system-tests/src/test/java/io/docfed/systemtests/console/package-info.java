/** Runs the web console's browser tests, which are in src/test/console. */
@NullMarked
package io.docfed.systemtests.console;

import org.jspecify.annotations.NullMarked;
