/** Clients of a replicated or an in-process commit log. */
@NullMarked
package io.docfed.commitlog.client;

import org.jspecify.annotations.NullMarked;
