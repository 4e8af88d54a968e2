import io.docfed.benchmark.customs.*;
import io.docfed.model.catalog.*;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.*;
import io.docfed.model.subquery.*;
import io.docfed.model.value.*;
import io.docfed.source.store.*;
import io.docfed.store.embedded.EmbeddedStoreProvider;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** The customs sources, and two sources shaped like a mediator's cached views. */
final class Stores {
  static final Federation FEDERATION = loadFederation();
  static final Schema SCHEMA = FEDERATION.getSchema();

  /** The view over all dossiers. */
  static final Source VIEW_ALL = createView("view-all", "port", "carrier", "lodged_at", "declared_value", "parties.role", "parties.trader_id",
      "inspections.inspection_number", "inspections.result", "payments.payment_number", "payments.status", "payments.tax_type", "payments.amount");

  /** The view over the dossiers with a failed inspection. */
  static final Source VIEW_FAILED = createView("view-failed", "port", "carrier", "transport_mode", "lodged_at", "declared_value",
      "inspections.inspection_number", "inspections.test_type", "inspections.result", "payments.payment_number", "payments.tax_type", "payments.status", "payments.amount");

  static Field getField(String name) {
    int dot = name.indexOf('.');
    return dot < 0 ? SCHEMA.getHeader().getField(name) : SCHEMA.getCollection(name.substring(0, dot)).getField(name.substring(dot + 1));
  }

  static Source getSource(String name) {
    return name.equals(VIEW_ALL.name()) ? VIEW_ALL : name.equals(VIEW_FAILED.name()) ? VIEW_FAILED : FEDERATION.findSource(name);
  }

  static Store open(Path directory, Source source) {
    return new EmbeddedStoreProvider().open(SCHEMA, new Shard(0, source, 0), directory.resolve(source.name()), true);
  }

  static Iterator<Document> generate(CustomsGenerator generator, Source source, long firstId, long lastId) {
    CustomsDocuments documents = new CustomsDocuments(generator);
    if (source.equals(VIEW_FAILED)) {
      return LongStream.rangeClosed(firstId, lastId).filter(id -> generator.generateInspections(id).stream().anyMatch(inspection -> inspection.result().equals("FAILED")))
          .mapToObj(documents::generateDocument).iterator();
    }
    return documents.iterateShard(new Shard(0, source, 0), firstId, lastId);
  }

  static long measureBytes(Path directory) {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  private static Federation loadFederation() {
    try {
      return FederationLoader.load(Path.of("examples/customs/federation.yaml"));
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  private static Source createView(String name, String... fieldNames) {
    List<Field> fields = Arrays.stream(fieldNames).map(Stores::getField).toList();
    List<FragmentView> views = SCHEMA.fragments().stream()
        .map(fragment -> new FragmentView(fragment, fragment.fields().stream().filter(fields::contains).toList(), List.of()))
        .filter(view -> !view.fields().isEmpty()).toList();
    Map<Field, Set<FieldFilter.Operator>> filters = fields.stream().filter(field -> field.index() > 0).collect(Collectors.toMap(field -> field,
        field -> field.type().isText() ? Set.of(FieldFilter.Operator.EQUALITY, FieldFilter.Operator.PREFIX) : Set.of(FieldFilter.Operator.RANGE)));
    StoreConfig store = Boolean.getBoolean("viewComposite")
        ? new StoreConfig(StoreConfig.EMBEDDED_TYPE, List.of(List.of(getField("payments.status"), getField("payments.amount"))), List.of(), Map.of()) : StoreConfig.EMBEDDED;
    return new Source(name, views, new Capabilities(filters, Capabilities.createUnrestricted(fields).topKFields(), true, true, true, Subquery.MAX_IDS, true, Set.of()), false, 1, 1, store);
  }
}
