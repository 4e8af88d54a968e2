package io.docfed.source.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import java.util.ServiceLoader;

/** Follows the databases of one store type. Found by {@link ServiceLoader}. */
public interface CaptureProvider {
  /** Returns the value of {@code store.type} that selects this provider. */
  String getType();

  /** Reads the source's options, and opens no connection. */
  OwnerDatabase createDatabase(Schema schema, Source source);

  /** Like {@link #createDatabase(Schema, Source)}, for a database that may take amendments. */
  default OwnerDatabase createDatabase(Federation federation, Source source) {
    return createDatabase(federation.getSchema(), source);
  }

  /** Returns a live source's database, or throws SOURCE_ERROR if no provider can follow it. */
  static OwnerDatabase forSource(Schema schema, Source source) {
    return findProvider(source).createDatabase(schema, source);
  }

  /** Like {@link #forSource(Schema, Source)}, for a database that may take amendments. */
  static OwnerDatabase forSource(Federation federation, Source source) {
    return findProvider(source).createDatabase(federation, source);
  }

  private static CaptureProvider findProvider(Source source) {
    String type = requireNonNull(source.capture()).database().type();
    return ServiceLoader.load(CaptureProvider.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(provider -> provider.getType().equals(type))
        .findFirst()
        .orElseThrow(
            () ->
                new DocfedException(
                    ErrorCode.SOURCE_ERROR,
                    "source %s: the store type %s does not support mode: live"
                        .formatted(source, type)));
  }
}
