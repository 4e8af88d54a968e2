/**
 * Which machines a cluster has, and how its replicas move between them. Only PlacementLog does I/O.
 * journal/replica-placement.md has the invariants.
 */
@NullMarked
package io.docfed.definition.placement;

import org.jspecify.annotations.NullMarked;
