package io.docfed.model.catalog;

import java.util.Locale;

/** Who writes a source's rows, and where queries read them. The ordinals are a stored format. */
public enum SourceMode {
  /** All writes go through the engine, and queries read the source's store. */
  MANAGED,
  /** The owner writes to its database, and queries read that database, without versions. */
  READ_ONLY,
  /**
   * The owner writes to its database. Change data capture turns its transactions into commits, and
   * queries read a mirror in the embedded store.
   */
  LIVE;

  /** Returns the value of {@code mode} in a federation file. */
  public String getConfigName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
