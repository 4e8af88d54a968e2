package io.docfed.mediator.query;

import io.docfed.model.schema.DataType;
import java.util.List;

/**
 * The types of a statement's parameters, by index, and its result columns.
 *
 * @param combinesHeadersOrDocuments whether a row can depend on more than one header and its items
 */
public record StatementDescription(
    List<DataType> parameterTypes,
    List<ResultColumn> columns,
    boolean combinesHeadersOrDocuments) {}
