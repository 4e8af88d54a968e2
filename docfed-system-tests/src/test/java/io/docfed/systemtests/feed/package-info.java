/** Tests of the change feed, alerts and earlier versions of documents. */
package io.docfed.systemtests.feed;
