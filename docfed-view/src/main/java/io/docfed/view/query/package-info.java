/** Searches, aggregates and fetches on materialized views, merged with what they do not cover. */
package io.docfed.view.query;
