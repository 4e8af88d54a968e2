/** Keeps slices current from the commit log. */
package io.docfed.view.follow;
