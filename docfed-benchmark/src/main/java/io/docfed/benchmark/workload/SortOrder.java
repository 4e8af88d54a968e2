package io.docfed.benchmark.workload;

/** The order of an answer. Descending identity breaks ties. */
public enum SortOrder {
  ID_DESCENDING("d.dossier_id DESC"),
  LODGED_DESCENDING("d.lodged_at DESC"),
  LODGED_ASCENDING("d.lodged_at"),
  VALUE_DESCENDING("d.declared_value DESC");

  private final String clause;

  SortOrder(String clause) {
    this.clause = clause;
  }

  /** Returns a key that is larger for earlier rows. */
  public long getSortKey(DossierAttributes dossier) {
    return switch (this) {
      case ID_DESCENDING -> dossier.getId();
      case LODGED_DESCENDING -> dossier.getLodgedAt();
      case LODGED_ASCENDING -> -dossier.getLodgedAt();
      case VALUE_DESCENDING -> dossier.getDeclaredValue();
    };
  }

  String buildPageSql(String filter) {
    return "SELECT * FROM dossiers d WHERE "
        + filter
        + " ORDER BY "
        + clause
        + " LIMIT "
        + Search.RESULT_LIMIT;
  }
}
