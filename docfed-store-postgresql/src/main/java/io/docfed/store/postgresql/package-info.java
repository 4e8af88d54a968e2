/**
 * A store on the existing tables of a PostgreSQL database, in managed or read-only mode.
 *
 * <p>Managed mode adds the triggers {@code docfed_guard} and {@code docfed_check_row} to the
 * owner's tables, and creates these tables in the side schema:
 *
 * <ul>
 *   <li>{@code state}: the shard's name and the last applied commit.
 *   <li>{@code journal}: intents and before-images.
 *   <li>{@code documents}: the version of each document that docfed has written.
 *   <li>{@code checksums}: the sum of each table's row hashes, and the partitions and columns for
 *       which it was verified.
 *   <li>{@code loads} and {@code load_*}: imports, staged by COPY until they commit.
 * </ul>
 *
 * <p>A change, its before-images and the position are written in one transaction.
 */
@NullMarked
package io.docfed.store.postgresql;

import org.jspecify.annotations.NullMarked;
