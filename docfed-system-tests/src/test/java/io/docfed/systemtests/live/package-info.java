/** Live sources on real PostgreSQL servers, whose tables are as an authority's are. */
package io.docfed.systemtests.live;
