/** The processes that host views, their layout and their status. */
package io.docfed.view.node;
