/**
 * Saved searches and their alerts. Both are records of the commit log, and one mediator at a time
 * evaluates the searches. journal/alerts.md has the protocol and its invariants.
 */
@NullMarked
package io.docfed.mediator.alert;

import org.jspecify.annotations.NullMarked;
