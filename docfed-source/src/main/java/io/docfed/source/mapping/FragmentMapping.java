package io.docfed.source.mapping;

import com.google.common.collect.Lists;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How an external system holds the header or one collection.
 *
 * @param name the table, collection or property. Defaults to the fragment's name
 * @param identity converts the external identity, as a required field with index 0 and no constant
 * @param fields the view's fields in schema order, without {@code _version}
 * @param mayBeAbsent whether name is correct even if no nested document has that property
 * @param join if not empty, a collection's rows lack the identity, and belong to the header with
 *     the same values. The keys are their columns, and the values are those of the header
 */
public record FragmentMapping(
    FragmentView view,
    String name,
    FieldMapping identity,
    IdMapping ids,
    List<FieldMapping> fields,
    boolean mayBeAbsent,
    Map<String, String> join) {
  /** The {@code _version} of a managed document that the engine has never written. */
  public static final long ADOPTED_VERSION = 1;

  /**
   * Reads {@code store.options.mapping}: for each fragment of the source, in order, its {@code
   * name}, {@code identity} and {@code fields}. Whatever is absent keeps its global name.
   */
  public static List<FragmentMapping> readAll(Schema schema, Source source) {
    return readAll(schema, source, false);
  }

  /** Like {@link #readAll(Schema, Source)}, and accepts {@code join} if supportsJoins is true. */
  public static List<FragmentMapping> readAll(Schema schema, Source source, boolean supportsJoins) {
    StoreOptions mapping =
        StoreOptions.of(source)
            .getMap("mapping")
            .checkKeys(Lists.transform(source.views(), view -> view.fragment().name()));
    List<FragmentMapping> fragments = new ArrayList<>();
    for (FragmentView view : source.views()) {
      StoreOptions entry = mapping.getMap(view.fragment().name());
      FragmentMapping fragment = readFragment(schema, source, view, entry);
      if (!entry.listKeys().contains("join")) {
        fragments.add(fragment);
      } else if (!supportsJoins) {
        throw entry.createError(
            "join",
            "needs a PostgreSQL source with read_only: true or mode: live, or a MySQL source. Any other source finds a document's"
                + " items, to write or to follow them, by a column that holds the identity; the replicas of a managed one"
                + " would also draw different surrogate keys. Change the mode, or take the surrogate key as the identity");
      } else if (fragments.isEmpty() || !fragments.getFirst().getFragment().isHeader()) {
        throw entry.createError("join", "needs a collection whose source also holds the header");
      } else {
        fragments.add(fragment.joinHeader(source, fragments.getFirst(), entry));
      }
    }
    for (FragmentMapping fragment : fragments) {
      if (!fragment.ids.equals(fragments.getFirst().ids)) {
        throw mapping.createError(
            fragment.getFragment().name() + ".identity",
            "needs the same offset or prefix as " + fragments.getFirst().getFragment());
      }
    }
    return List.copyOf(fragments);
  }

  private static FragmentMapping readFragment(
      Schema schema, Source source, FragmentView view, StoreOptions entry) {
    entry.checkKeys(List.of("name", "identity", "join", "fields", "may_be_absent"));
    Fragment fragment = view.fragment();
    List<Field> fields =
        view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList();
    StoreOptions entries = entry.getMap("fields").checkKeys(Lists.transform(fields, Field::name));
    Field identity =
        new Field(fragment.index(), 0, schema.identityName(), schema.identityType(), false);
    boolean mapsIds = entry.isMap("identity");
    Optional<String> identityName =
        mapsIds ? entry.getMap("identity").findString("name") : entry.findString("identity");
    return new FragmentMapping(
        view,
        entry.findString("name").orElse(fragment.name()),
        new FieldMapping(source, fragment, identity, identityName.orElse(identity.name())),
        mapsIds ? IdMapping.read(entry.getMap("identity"), identity.type()) : IdMapping.NONE,
        fields.stream().map(field -> new FieldMapping(source, fragment, field, entries)).toList(),
        entry.getBoolean("may_be_absent", false),
        Map.of());
  }

  private FragmentMapping joinHeader(Source source, FragmentMapping header, StoreOptions entry) {
    if (entry.listKeys().contains("identity")) {
      throw entry.createError("identity", "must be absent, because join takes it from the header");
    }
    if (!entry.isMap("join") || entry.getMap("join").listKeys().isEmpty()) {
      throw entry.createError(
          "join", "expected the header's column for each referring column, such as {order_id: id}");
    }
    return new FragmentMapping(
        view,
        name,
        new FieldMapping(
            source,
            getFragment(),
            identity.getField(),
            header.identity.getName() + " of the header"),
        header.ids,
        fields,
        mayBeAbsent,
        entry.getMap("join").toStringMap());
  }

  public Fragment getFragment() {
    return view.fragment();
  }

  public FieldMapping getField(Field field) {
    return fields.stream()
        .filter(mapping -> mapping.getField().equals(field))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no mapping for field " + field));
  }

  /** Converts an identity that the system returned. Throws SOURCE_ERROR if it is not valid. */
  public DocumentId toDocumentId(@Nullable Object externalValue) {
    Object value = Objects.requireNonNull(identity.toStoredValue(externalValue));
    if (value.equals("") || (value instanceof Long number && number < 0)) {
      throw identity.createValueError(value, "is not a valid identity");
    }
    try {
      return ids.toGlobalId(DocumentId.fromStoredValue(value));
    } catch (ArithmeticException e) {
      throw identity.createValueError(value, "does not fit BIGINT with the offset " + ids.offset());
    }
  }

  /** Throws INVALID_REQUEST if a row to write differs from a constant field. */
  public void checkConstants(Row row) {
    for (FieldMapping field : fields) {
      Object value = row.get(field.getField());
      if (field.isConstant() && !Objects.equals(value, field.getConstant())) {
        throw field.createWriteError(value, "the field is constant there");
      }
    }
  }

  /** Converts an id to write. Throws INVALID_REQUEST if the system cannot have it. */
  public DocumentId toExternalId(DocumentId id) {
    DocumentId externalId = ids.findExternalId(id);
    if (externalId == null) {
      throw identity.createWriteError(
          id.getStoredValue(),
          ids.prefix().isEmpty()
              ? "its ids begin at " + ids.offset()
              : "its ids have the prefix " + ids.prefix());
    }
    return externalId;
  }
}
