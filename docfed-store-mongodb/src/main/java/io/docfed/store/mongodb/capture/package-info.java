/**
 * Follows a MongoDB replica set by its change stream. journal/mongodb-capture.md has the invariants
 * M1 to M8.
 */
@NullMarked
package io.docfed.store.mongodb.capture;

import org.jspecify.annotations.NullMarked;
