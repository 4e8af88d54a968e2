package io.docfed.model.expression;

import java.util.List;

/** Represents a value that a partial answer lacks, because the named sources are unreachable. */
public record UnknownValue(List<String> sources) {}
