/**
 * Socket factories that give a JDBC session the database's own TimeZone and DateStyle. The driver
 * has no option for that. See journal/session-settings.md.
 */
@NullMarked
package io.docfed.store.postgresql.driver;

import org.jspecify.annotations.NullMarked;
