/** Small supersets of header values, with which a search skips slices and shards unread. */
package io.docfed.view.summary;
