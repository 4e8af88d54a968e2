/** Local storage for nodes and stores: durable files and ordered key-value stores. */
@NullMarked
package io.docfed.storage;

import org.jspecify.annotations.NullMarked;
