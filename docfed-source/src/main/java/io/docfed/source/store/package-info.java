/**
 * The interface between the wrapper and a source's own storage. docs/writing-a-store.md has the
 * steps to implement it, and {@link io.docfed.model.subquery.Subquery} defines each read's result.
 *
 * <p>The wrapper sends only subqueries that the source's declared capabilities allow. Strings
 * compare by code point. A read whose deadline ends must also cancel its work in an external
 * system.
 *
 * <p>After a crash, a store must hold a prefix of its writes. A committed change that it cannot
 * apply stops the source. If an external system cannot refuse another client's write, the store
 * must fail every read that could have seen that write.
 */
@NullMarked
package io.docfed.source.store;

import org.jspecify.annotations.NullMarked;
