package io.docfed.store.postgresql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The findings of a {@link SourceCheck}, which continues after each problem. */
final class CheckReport {
  /** A check that throws its problem. It must leave no transaction open. */
  interface Step {
    void run() throws SQLException;
  }

  private final PostgresSettings settings;
  private final List<DocfedException> problems = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  CheckReport(PostgresSettings settings) {
    this.settings = settings;
  }

  /** Records the step's SOURCE_ERROR, and returns whether it had none. Throws any other error. */
  @CanIgnoreReturnValue
  boolean tryStep(Step step) {
    DocfedException error;
    try {
      step.run();
      return true;
    } catch (SQLException e) {
      error = Database.translateError(settings, e);
    } catch (DocfedException e) {
      error = e;
    }
    if (error.getCode() != ErrorCode.SOURCE_ERROR) {
      throw error;
    }
    problems.add(error);
    return false;
  }

  void addProblem(String problem) {
    problems.add(settings.createError(problem));
  }

  void addWarning(String warning) {
    warnings.add(warning);
  }

  /** Returns the warnings, or throws one SOURCE_ERROR with an indented line for each problem. */
  List<String> finish() {
    if (problems.isEmpty()) {
      return warnings;
    }
    throw new DocfedException(
        ErrorCode.SOURCE_ERROR,
        problems.stream().map(Throwable::getMessage).distinct().collect(Collectors.joining("\n  ")),
        problems.getFirst());
  }
}
