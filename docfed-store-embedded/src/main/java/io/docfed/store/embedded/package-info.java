/**
 * The embedded store: its write path, bulk load and background merging.
 *
 * <p>A store's directory holds {@code segments/*.segment} and a RocksDB database in {@code
 * manifest/}. Segment files that the manifest does not name are deleted on open. The manifest's
 * keys are:
 *
 * <ul>
 *   <li>{@code description/}: the format version, the identity type, and each field's name and
 *       type.
 *   <li>{@code position}: the last applied commit.
 *   <li>{@code scrub-time}: when the last scrub ended.
 *   <li>{@code segment/NAME}: an attached segment's import position.
 *   <li>{@code staged/NAME}: a staged segment's import id.
 *   <li>{@code shadow/NAME/PAGE}: 4,096 bits that mark a segment's shadowed documents.
 *   <li>{@code change/NUMBER}: the changes since the last flush, which an open replays.
 *   <li>{@code journal/}: the source node's records.
 * </ul>
 */
@NullMarked
package io.docfed.store.embedded;

import org.jspecify.annotations.NullMarked;
