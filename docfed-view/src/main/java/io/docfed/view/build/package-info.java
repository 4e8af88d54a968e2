/** Reads documents from the sources, and builds missing slices. */
package io.docfed.view.build;
