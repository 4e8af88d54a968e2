/**
 * The immutable, memory-mapped segment format and its writer.
 *
 * <p>A file holds its sections, a CRC-32C for each 1 KiB block, the layout as JSON, and a 16-byte
 * footer: the sections' size, {@code DFS1} and the footer's checksum. Integers are little-endian
 * and bit-packed as offsets from a minimum. Sections are aligned to 64 bytes. Their offsets are not
 * stored, but follow from the layout in the order of {@code SegmentData.allocate}:
 *
 * <ul>
 *   <li>Ids, ascending. A document's position is its ordinal. Consecutive integers take no space,
 *       other integers have a table of their high bits, and strings have a hash table.
 *   <li>Import positions, one for each document. They take no space if all are equal.
 *   <li>First rows: for each fragment, where each document's rows start. Absent if each document
 *       has exactly one row.
 *   <li>Rows: for each fragment, fixed-width records in order of ordinal and key. A document's rows
 *       are contiguous, and each field is a strided column.
 *   <li>Dictionaries and zone maps, for each field that has them.
 *   <li>Indexes: for each key, its rows in ascending order, at a fixed width. A key combines
 *       dictionary codes, hash buckets or quantile bins.
 *   <li>Text indexes: for each hash bucket of trigrams, the dictionary entries and the rows whose
 *       literal has one; and for each entry, its rows.
 *   <li>Sums, one for each document and field. Omitted if a value is NULL or a sum overflows 64
 *       bits.
 * </ul>
 *
 * <p>A row stores each field in one of three ways:
 *
 * <ul>
 *   <li>Any type but VARCHAR: the offset from the segment's minimum, and a bit for NULL if one
 *       occurs.
 *   <li>A VARCHAR whose values repeat, or that has the prefix capability: a code into a sorted
 *       dictionary, if that fits an eighth of the heap and 256 MiB.
 *   <li>Any other VARCHAR: a dictionary code for the text up to the last space, and the rest as a
 *       literal. Literals of similar lengths are in the row, and others in a separate section.
 * </ul>
 */
@NullMarked
package io.docfed.store.embedded.segment;

import org.jspecify.annotations.NullMarked;
