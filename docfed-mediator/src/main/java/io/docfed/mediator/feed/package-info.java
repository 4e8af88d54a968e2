/** What the commit log says of the past: the change feed, and documents at earlier snapshots. */
@NullMarked
package io.docfed.mediator.feed;

import org.jspecify.annotations.NullMarked;
