package io.docfed.server.postgres;

import io.docfed.server.postgres.catalog.SessionState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets catalog queries read and set the parameters of a session. */
record CatalogSession(SessionSettings settings, Transaction transaction, int processId)
    implements SessionState {
  @Override
  public List<String> listSettingNames() {
    return SessionSettings.listNames();
  }

  @Override
  public String getSetting(String name) {
    return settings.getValue(name);
  }

  @Override
  public void setSetting(String name, @Nullable String value, boolean local) {
    transaction.assign(name, value, local);
  }
}
