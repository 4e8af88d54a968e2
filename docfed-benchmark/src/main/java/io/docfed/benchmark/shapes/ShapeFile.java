package io.docfed.benchmark.shapes;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.benchmark.workload.Search;
import io.docfed.benchmark.workload.SqlTemplate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code benchmarks/query-shapes.yaml}, which documents the notation.
 *
 * @param conditions named filters on {@code dossiers d} that each read one kind of source
 */
public record ShapeFile(Map<String, String> conditions, Map<String, Shape> shapes) {
  /** A query, and its hand-made plans of two kinds; each plan is a list of steps. */
  public record Shape(
      String where,
      @Nullable String order,
      boolean count,
      @Nullable List<List<String>> ordered,
      @Nullable List<List<String>> exhaustive) {
    String getOrderClause() {
      return " ORDER BY " + Objects.requireNonNullElse(order, "d.dossier_id DESC");
    }
  }

  public static ShapeFile load(Path file) throws IOException {
    return new YAMLMapper().readValue(file.toFile(), ShapeFile.class);
  }

  /** Returns the one statement that the engine must plan itself. */
  String buildSql(Shape shape) {
    String filter = SqlTemplate.replacePlaceholders(shape.where(), this::getCondition);
    return shape.count()
        ? "SELECT count(*) AS dossier_count FROM dossiers d WHERE " + filter
        : "SELECT * FROM dossiers d WHERE "
            + filter
            + shape.getOrderClause()
            + " LIMIT "
            + Search.RESULT_LIMIT;
  }

  String getCondition(String name) {
    String condition = conditions.get(name);
    if (condition == null) {
      throw new IllegalArgumentException("the shape file has no condition named " + name);
    }
    return "(" + condition + ")";
  }
}
