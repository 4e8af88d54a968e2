/** The slices of a view on disk, and reading them at a snapshot. */
package io.docfed.view.storage;
