package io.docfed.server.postgres.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of the session that runs a catalog query. An unknown name throws. */
public interface SessionState {
  /** Returns the number by which a cancel request names the session. */
  int processId();

  List<String> listSettingNames();

  String getSetting(String name);

  /** A null value resets the parameter. A local value lasts until the transaction ends. */
  void setSetting(String name, @Nullable String value, boolean local);
}
