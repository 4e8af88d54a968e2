/** Proposes materialized views from recorded statements, without a running cluster. */
package io.docfed.view.suggest;
