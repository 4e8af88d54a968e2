/** The messages between the log and its clients, and the rule of quorum reads. */
@NullMarked
package io.docfed.commitlog.protocol;

import org.jspecify.annotations.NullMarked;
