/** Materialized views, which run on view nodes or inside mediators. */
package io.docfed.view;
