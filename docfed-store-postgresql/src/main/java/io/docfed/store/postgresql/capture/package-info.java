/**
 * Change data capture for PostgreSQL 14 and later, by logical replication with {@code pgoutput}.
 * The database gets one publication and one replication slot for each source, and no table.
 */
package io.docfed.store.postgresql.capture;
