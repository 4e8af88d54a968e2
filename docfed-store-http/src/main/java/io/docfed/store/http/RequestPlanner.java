package io.docfed.store.http;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScanningStore;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a scan into the requests whose answers together hold all its rows. */
final class RequestPlanner {
  /**
   * An IN list becomes one request for each value, up to this many, unless it is the only binding.
   */
  private static final int MAX_OPTIONAL_REQUESTS = 16;

  /** Servers commonly limit a URL to 8 KiB, and a character can take 12 bytes in it. */
  private static final int MAX_VALUE_LENGTH = 256;

  private static final String VALIDATED = "validated";
  private static final String IMMUTABLE = "immutable";

  /** A request, and the id in its path if it has one. */
  record PlannedRequest(Request request, @Nullable DocumentId pathId) {}

  private final Source source;
  private final FragmentMapping mapping;
  private final Request base;
  private final @Nullable String idParameter;
  private final @Nullable String idSeparator;
  private final int maxIds;

  /** The query parameter of each of equals, prefix, min and max that the field has. */
  private final Map<Field, Map<String, String>> parametersByField = new HashMap<>();

  /** For each field whose parameters are never sent, the assertion that it lacks. */
  private final Map<Field, String> missingAssertions = new LinkedHashMap<>();

  /** The parameters of fields whose updates move records into and out of a filtered list. */
  private final Set<String> mutableParameters = new HashSet<>();

  private final Set<Field> immutableFields = new HashSet<>();
  private final boolean hasImmutableRows;

  RequestPlanner(Source source, FragmentMapping mapping, Paging paging, StoreOptions options) {
    this.source = source;
    this.mapping = mapping;
    base =
        new Request(
            options.getString("path"),
            List.copyOf(options.getMap("query").toStringMap().entrySet()));
    idParameter = options.findString("id_parameter").orElse(null);
    idSeparator = options.findString("id_separator").orElse(null);
    maxIds = options.getInt("max_ids", 1, 1, ScanningStore.MAX_SCAN_IDS);
    hasImmutableRows = options.getBoolean(IMMUTABLE, false);
    mapping.fields().stream()
        .filter(field -> hasImmutableRows || field.isConstant())
        .forEach(field -> immutableFields.add(field.getField()));
    StoreOptions filters =
        options
            .getMap("filters")
            .checkKeys(Lists.transform(mapping.fields(), field -> field.getField().name()));
    for (String name : filters.listKeys()) {
      readFilter(mapping.getFragment().getField(name), filters.getMap(name), paging);
    }
    if (!base.path()
        .replace(Endpoint.ID_PLACEHOLDER, "")
        .matches("(/([\\w.~!$&'()*+,;=:@-]|%\\p{XDigit}{2})*)+")) {
      throw options.createError(
          "path",
          "expected a percent-encoded path that starts with /; put fixed parameters under query");
    }
    checkBindings(options);
  }

  /**
   * A service's filter drops a row with an invalid value, which must fail the subquery. So the
   * parameters are sent only if the operator asserts that the field has no such value.
   *
   * <p>A list that is filtered by a mutable field is not monotonic. So if the paging needs a
   * monotonic list, such a filter is sent only if the service requires it.
   */
  private void readFilter(Field field, StoreOptions entry, Paging paging) {
    entry.checkKeys(List.of("equals", "prefix", "min", "max", VALIDATED, IMMUTABLE));
    boolean isBinding = source.capabilities().bindingFields().contains(field);
    if (entry.getBoolean(IMMUTABLE, false)) {
      immutableFields.add(field);
    }
    if (field.type().isFloatingPoint()
        && !Set.of(VALIDATED, IMMUTABLE).containsAll(entry.listKeys())) {
      throw entry.createError(
          entry.listKeys().iterator().next(), "a DOUBLE field cannot have a filter parameter");
    }
    boolean isImmutable = immutableFields.contains(field);
    if (!entry.getBoolean(VALIDATED, false)) {
      if (isBinding) {
        throw entry.createError(
            VALIDATED,
            "must be true for a required_binding. It asserts that the service holds only values that fit %s, since its filter would hide the others"
                .formatted(field));
      }
      if (!Set.of(VALIDATED, IMMUTABLE).containsAll(entry.listKeys())) {
        missingAssertions.put(field, VALIDATED);
      }
    } else if (paging.reliesOnMonotonicList()
        && paging.type() != Paging.Type.OFFSET
        && !isImmutable
        && !isBinding) {
      missingAssertions.put(field, IMMUTABLE);
    } else {
      Map<String, String> parameters =
          Maps.filterKeys(
              entry.toStringMap(), key -> !key.equals(VALIDATED) && !key.equals(IMMUTABLE));
      parametersByField.put(field, parameters);
      if (!isImmutable) {
        mutableParameters.addAll(parameters.values());
      }
    }
  }

  /** Returns the option that each field lacks whose parameters are configured, but never sent. */
  Map<Field, String> getMissingAssertions() {
    return Collections.unmodifiableMap(missingAssertions);
  }

  /** Returns whether the request filters by a field that is not asserted to be immutable. */
  boolean hasMutableFilter(Request request) {
    return mutableParameters.stream().anyMatch(request::hasParameter);
  }

  /** Returns a value that is equal for the endpoints that send the same requests for ids. */
  Object getRequestTemplate() {
    return Arrays.asList(base.path(), Set.copyOf(base.parameters()), idParameter, idSeparator);
  }

  boolean hasImmutableRows() {
    return hasImmutableRows;
  }

  Set<Field> getImmutableFields() {
    return Collections.unmodifiableSet(immutableFields);
  }

  /** Returns the required bindings for whose lists of values a search is refused. */
  List<Field> listMutableBindings() {
    return mapping.view().fields().stream()
        .filter(field -> source.capabilities().bindingFields().contains(field))
        .filter(field -> !immutableFields.contains(field))
        .toList();
  }

  /**
   * Returns scans whose requests together hold the rows of all the given ones, which select the
   * same ids from the same responses. No row can move from one result's list to another's: each
   * keeps only the filters that all have in common, and those on immutable fields. A document's
   * rows must come from one list, so scans for ids keep only the former.
   */
  List<RowScan> listCoveringScans(List<RowScan> scans) {
    RowScan first = scans.getFirst();
    Fragment fragment = mapping.getFragment();
    List<FieldFilter> commonFilters = new ArrayList<>(first.atom().filters());
    scans.forEach(scan -> commonFilters.retainAll(scan.atom().filters()));
    boolean canSplit =
        first.ids() == null
            && scans.stream().allMatch(scan -> scan.atom().fragment().equals(fragment));
    List<List<FieldFilter>> covering = new ArrayList<>();
    for (RowScan scan : scans) {
      List<FieldFilter> filters =
          scan.atom().filters().stream()
              .filter(
                  filter ->
                      commonFilters.contains(filter)
                          || (canSplit && immutableFields.contains(filter.field())))
              .toList();
      if (covering.stream().noneMatch(filters::containsAll)) {
        covering.removeIf(narrower -> narrower.containsAll(filters));
        covering.add(filters);
      }
    }
    return covering.stream().map(filters -> first.withAtom(new Atom(fragment, filters))).toList();
  }

  List<PlannedRequest> planRequests(RowScan scan) {
    IdList ids = scan.ids() == null ? null : mapping.ids().toExternalIds(scan.ids());
    if (ids != null && hasIdInPath()) {
      return ids.toList().stream()
          .flatMap(
              id ->
                  addFilters(
                          new Request(
                              base.path().replace(Endpoint.ID_PLACEHOLDER, encodePathId(id)),
                              base.parameters()),
                          scan,
                          true)
                      .stream()
                      .map(request -> new PlannedRequest(request, mapping.ids().toGlobalId(id))))
          .toList();
    }
    List<Request> requests =
        ids == null || idParameter == null
            ? addFilters(base, scan, false)
            : Lists.partition(ids.toList(), maxIds).stream()
                .flatMap(batch -> addFilters(addIds(batch), scan, true).stream())
                .toList();
    return requests.stream().map(request -> new PlannedRequest(request, null)).toList();
  }

  /** Every subquery that the capabilities allow must have a request. */
  private void checkBindings(StoreOptions options) {
    Capabilities capabilities = source.capabilities();
    if (hasIdInPath()
        && (capabilities.scan()
            || capabilities.bindingFields().stream().anyMatch(mapping.view().fields()::contains))) {
      throw options.createError(
          "path",
          "holds {id}, so required_binding must list the identity, and no field of "
              + mapping.getFragment());
    }
    if (!capabilities.scan() && !hasIdInPath() && idParameter == null) {
      throw options.createError(
          "id_parameter", "is required, because the source has a required_binding");
    }
    for (Field field : mapping.view().fields()) {
      for (FieldFilter.Operator operator :
          capabilities.bindingFields().contains(field)
              ? capabilities.filters().getOrDefault(field, Set.of())
              : Set.<FieldFilter.Operator>of()) {
        List<String> kinds =
            operator == FieldFilter.Operator.RANGE
                ? List.of("min", "max")
                : List.of(
                    operator == FieldFilter.Operator.PREFIX && !mapping.getField(field).hasCodes()
                        ? "prefix"
                        : "equals");
        if (!parametersByField.getOrDefault(field, Map.of()).keySet().containsAll(kinds)) {
          throw options.createError(
              "filters",
              "needs "
                  + String.join(" and ", kinds)
                  + " for "
                  + field
                  + ", which is a required_binding");
        }
      }
    }
  }

  private boolean hasIdInPath() {
    return base.path().contains(Endpoint.ID_PLACEHOLDER);
  }

  /** Servers resolve a segment of dots, encoded or not, which would request another resource. */
  private String encodePathId(DocumentId id) {
    if (id.toString().matches("\\.\\.?")) {
      throw mapping.identity().createValueError(id, "cannot be part of a path");
    }
    return Request.encode(id.toString());
  }

  private Request addIds(List<DocumentId> ids) {
    String name = Objects.requireNonNull(idParameter);
    if (idSeparator == null) {
      return new Request(
          base.path(),
          Stream.concat(
                  base.parameters().stream(),
                  ids.stream().map(id -> Map.entry(name, id.toString())))
              .toList());
    }
    for (DocumentId id : ids) {
      if (id.toString().contains(idSeparator)) {
        throw mapping.identity().createValueError(id, "contains the id_separator");
      }
    }
    return base.with(
        name, ids.stream().map(DocumentId::toString).collect(Collectors.joining(idSeparator)));
  }

  /**
   * Uses each parameter once. A filter that is omitted is evaluated on the response. A request for
   * each value of a mutable field would miss a record that is updated between them, so such a
   * filter is omitted, and the scan is refused if it has no other binding.
   */
  private List<Request> addFilters(Request start, RowScan scan, boolean hasIds) {
    List<Request> requests = List.of(start);
    boolean isBound = hasIds || source.capabilities().scan();
    for (FieldFilter filter : scan.atom().filters()) {
      Map<String, String> names = parametersByField.getOrDefault(filter.field(), Map.of());
      if (names.isEmpty() || requests.isEmpty()) {
        continue;
      }
      FieldMapping field = mapping.getField(filter.field());
      boolean isNeeded = !isBound && source.capabilities().bindingFields().contains(filter.field());
      if (field.hasCodes() || filter instanceof FieldFilter.In) {
        List<String> values =
            filter instanceof FieldFilter.In in && !field.hasCodes()
                ? in.values().stream()
                    .flatMap(value -> Stream.ofNullable(field.findExternalValue(value)))
                    .map(value -> formatValue(field, value))
                    .toList()
                : field.listMatchingCodes(filter);
        if (values.size() > 1
            && (hasIds
                || !immutableFields.contains(filter.field())
                || (!isNeeded && (long) requests.size() * values.size() > MAX_OPTIONAL_REQUESTS))) {
          continue;
        }
        if (isNeeded || values.stream().allMatch(value -> value.length() <= MAX_VALUE_LENGTH)) {
          requests = addParameter(requests, names.get("equals"), values);
        }
      } else if (filter instanceof FieldFilter.Prefix prefix) {
        requests =
            addParameter(
                requests, names.get("prefix"), List.of(prefix.truncatePrefix(MAX_VALUE_LENGTH)));
      } else if (filter instanceof FieldFilter.Range range) {
        requests =
            range.min() == Long.MIN_VALUE
                ? requests
                : addParameter(
                    requests,
                    names.get("min"),
                    List.of(formatBound(field, range.min(), RoundingMode.CEILING)));
        requests =
            range.max() == Long.MAX_VALUE
                ? requests
                : addParameter(
                    requests,
                    names.get("max"),
                    List.of(formatBound(field, range.max(), RoundingMode.FLOOR)));
      }
      isBound |= isNeeded;
    }
    if (!isBound && !requests.isEmpty()) {
      throw UnprovenReadException.create(
          source.name(),
          "the search needs several lists of %s, and a record can move between them; search for one value of a required_binding, or set immutable: true on its filter if the field never changes"
              .formatted(mapping.getFragment()));
    }
    return requests;
  }

  private static List<Request> addParameter(
      List<Request> requests, @Nullable String name, List<String> values) {
    return name == null || requests.isEmpty() || requests.getFirst().hasParameter(name)
        ? requests
        : requests.stream()
            .flatMap(request -> values.stream().map(value -> request.with(name, value)))
            .toList();
  }

  private static String formatBound(FieldMapping field, long bound, RoundingMode rounding) {
    DateFormat format = field.getDateFormat();
    if (format != null) {
      return format.formatDate(bound);
    }
    DataType type = field.getField().type();
    Object value =
        type.isNumeric()
            ? field.toExternalBound(bound, rounding)
            : Objects.requireNonNull(type.toSqlValue(bound));
    ZoneId zone = field.getTimeZone();
    return formatValue(
        field,
        value instanceof LocalDateTime utcTime && zone != null
            ? widenBound(utcTime, zone, rounding)
            : value);
  }

  /**
   * Widens a bound among local times that occur twice, which are not in the order of their
   * instants.
   */
  private static LocalDateTime widenBound(
      LocalDateTime utcTime, ZoneId zone, RoundingMode rounding) {
    ZoneOffsetTransition overlap =
        zone.getRules()
            .getTransition(LocalDateTime.ofInstant(utcTime.toInstant(ZoneOffset.UTC), zone));
    if (overlap == null) {
      return utcTime;
    }
    Duration margin = overlap.getDuration().abs();
    return rounding == RoundingMode.CEILING ? utcTime.minus(margin) : utcTime.plus(margin);
  }

  private static String formatValue(FieldMapping field, Object externalValue) {
    return switch (externalValue) {
      case BigDecimal number -> number.toPlainString();
      case LocalDateTime time -> formatInstant(time.toInstant(ZoneOffset.UTC), field.getTimeZone());
      default -> externalValue.toString();
    };
  }

  /** Uses the zone's offset, so that a service that ignores offsets reads its own local time. */
  private static String formatInstant(Instant instant, @Nullable ZoneId zone) {
    ZoneOffset offset = zone == null ? ZoneOffset.UTC : zone.getRules().getOffset(instant);
    return instant.plusSeconds(offset.getTotalSeconds()).toString().replace("Z", offset.getId());
  }
}
