package io.docfed.store.http;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.scan.RecordLayout;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScanningStore;
import io.docfed.source.store.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A read-only store over one HTTP service, with an endpoint for each fragment. */
final class HttpStore extends ScanningStore {
  private static final List<String> OPTION_KEYS =
      List.of(
          "url",
          "allow_plaintext",
          "token_file",
          "token_env",
          "token_header",
          "requests_per_second",
          "max_concurrency",
          "max_attempts",
          "timeout_ms",
          "max_rows",
          "cache_policy",
          "time_zone",
          "endpoints",
          "mapping");

  private final List<Endpoint> endpoints;
  private final RecordLayout layout;
  private final int maxRowCount;
  private final ServiceClient client;

  HttpStore(Schema schema, Shard shard) {
    super(shard);
    Source source = shard.source();
    StoreOptions options = StoreOptions.of(source);
    if (!source.readOnly()) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR, "source " + source + ": an http store needs read_only: true");
    }
    // Explains a token in the file better than "unknown key" would.
    var _ = options.findSecret("token");
    StoreOptions entries =
        options
            .checkKeys(OPTION_KEYS)
            .getMap("endpoints")
            .checkKeys(Lists.transform(source.views(), view -> view.fragment().name()));
    maxRowCount = options.getInt("max_rows", 200_000, 1, 10_000_000);
    client = new ServiceClient(source, options);
    try {
      endpoints =
          FragmentMapping.readAll(schema, source).stream()
              .map(
                  mapping ->
                      new Endpoint(
                          source, mapping, entries.getMap(mapping.getFragment().name()), client))
              .toList();
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
    layout = createLayout(source, endpoints);
  }

  private static RecordLayout createLayout(Source source, List<Endpoint> endpoints) {
    Map<Fragment, Object> groupByFragment = new HashMap<>();
    Set<Fragment> pagedFragments = new HashSet<>();
    Set<Fragment> immutableFragments = new HashSet<>();
    Set<Field> immutableFields = new HashSet<>();
    for (Endpoint endpoint : endpoints) {
      Fragment fragment = endpoint.getMapping().getFragment();
      groupByFragment.put(fragment, endpoint.getResponseGroup());
      if (!fragment.isHeader() && endpoint.getPaging().maySpanStates()) {
        pagedFragments.add(fragment);
      }
      if (endpoint.getPlanner().hasImmutableRows()) {
        immutableFragments.add(fragment);
      }
      immutableFields.addAll(endpoint.getPlanner().getImmutableFields());
    }
    boolean hasVersions = endpoints.getFirst().findDocumentVersion() != null;
    return new RecordLayout(
        source,
        groupByFragment,
        pagedFragments,
        immutableFragments,
        immutableFields,
        hasVersions,
        (hasVersions
                ? "search for each operand of the OR separately"
                : "set document_version or document_version_header on the header's endpoint")
            + ", set immutable: true on the endpoints whose rows never change, or map each endpoint as its own source if their changes are independent");
  }

  @Override
  protected HttpScanner openScanner(ReadOptions options) {
    return new HttpScanner(client, endpoints, layout, maxRowCount, options.deadline());
  }

  /** Converts every value of the view's rows with the ids, or of all rows if ids is null. */
  void checkValues(FragmentView view, @Nullable IdList ids) {
    RowScan scan =
        new RowScan(
            new Atom(view.fragment(), view.selection()),
            IdRange.ALL,
            ids,
            view.fields(),
            false,
            null,
            maxRowCount);
    try (HttpScanner scanner = openScanner(ReadOptions.createLatest(Deadline.createUnlimited()))) {
      scanner.scanRows(scan).close();
      if (view.fragment().isHeader() && layout.hasDocumentVersions() && ids != null) {
        var _ = scanner.readDocumentVersions(ids);
      }
    }
  }

  /** Returns the warnings about the options, and about the records that were read so far. */
  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    layout.findWarning().ifPresent(warnings::add);
    for (Endpoint endpoint : endpoints) {
      Fragment fragment = endpoint.getMapping().getFragment();
      if (endpoint.getPaging().lacksProof()) {
        warnings.add(
            "queries fail if a list of endpoints.%s has several pages; %s"
                .formatted(fragment, PageReader.PAGING_REMEDY));
      }
      for (Field field : endpoint.getPlanner().listMutableBindings()) {
        warnings.add(
            "searches for several values of the required_binding %s fail%s; set endpoints.%s.filters.%s.immutable: true if the field never changes"
                .formatted(
                    field,
                    endpoint.getPaging().reliesOnMonotonicList()
                        ? ", and so may those with several pages"
                        : "",
                    fragment,
                    field.name()));
      }
      endpoint
          .getPlanner()
          .getMissingAssertions()
          .forEach(
              (field, option) ->
                  warnings.add(
                      "endpoints.%s.filters.%s lacks %s: true, so its parameters are not sent"
                          .formatted(fragment, field, option)));
      for (FieldMapping field : endpoint.listAbsentFields()) {
        warnings.add(
            "no checked record has the property %s of field %s; check its name in the mapping"
                .formatted(field.getName(), field.getQualifiedName()));
      }
    }
    return warnings;
  }

  /** Returns a warning for each TIMESTAMP field whose values must all have a UTC offset. */
  List<String> listTimeZoneWarnings() {
    return endpoints.stream()
        .flatMap(endpoint -> endpoint.getMapping().fields().stream())
        .filter(field -> field.getField().type().equals(DataType.TIMESTAMP))
        .filter(field -> field.getTimeZone() == null && !field.isConstant() && !field.hasCodes())
        .map(
            field ->
                "field %s needs store.options.time_zone unless all its values have a UTC offset"
                    .formatted(field.getQualifiedName()))
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }
}
