package io.docfed.source.capture;

/**
 * A row of a live source's <i>ledger</i>: a side table in the owner's database, which loses its
 * rows together with the amendments that have written them. It is not captured.
 *
 * @param name the primary key, of at most 64 letters, digits and underscores
 * @param detail any text of at most 200 characters
 */
public record LedgerEntry(String name, String detail) {}
