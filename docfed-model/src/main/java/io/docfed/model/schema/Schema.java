package io.docfed.model.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The global schema of a federation's document type.
 *
 * @param identityType BIGINT (0..2^63-1) or VARCHAR
 * @param fragments the header, then the collections by ascending index, without the dropped ones
 * @param fragmentIndexCount the number of fragment indexes, with those of the dropped collections
 */
public record Schema(
    String name,
    String identityName,
    DataType identityType,
    List<Fragment> fragments,
    int fragmentIndexCount) {
  public static final int HEADER_INDEX = 0;

  /** The commit number of a document's last amendment, held with the root of its header. */
  public static final Field VERSION_FIELD =
      new Field(HEADER_INDEX, 0, "_version", DataType.BIGINT, false);

  public Schema {
    fragments = List.copyOf(fragments);
  }

  /** Creates a schema whose last collection is not dropped. */
  public Schema(String name, String identityName, DataType identityType, List<Fragment> fragments) {
    this(name, identityName, identityType, fragments, fragments.getLast().index() + 1);
  }

  public static Builder builder(String name, String identityName, DataType identityType) {
    return new Builder(name, identityName, identityType);
  }

  public Fragment getHeader() {
    return fragments.getFirst();
  }

  public List<Fragment> getCollections() {
    return fragments.subList(1, fragments.size());
  }

  /** Returns null if the collection with that index was dropped, or does not exist yet. */
  public @Nullable Fragment findFragment(int fragmentIndex) {
    for (int i = Math.min(fragmentIndex, fragments.size() - 1); i >= 0; i--) {
      if (fragments.get(i).index() == fragmentIndex) {
        return fragments.get(i);
      }
    }
    return null;
  }

  public Fragment getFragment(int fragmentIndex) {
    Fragment fragment = findFragment(fragmentIndex);
    checkArgument(fragment != null, "%s has no fragment %s", name, fragmentIndex);
    return fragment;
  }

  /** Returns the field at the position of {@code field}, which may belong to another version. */
  public @Nullable Field findCounterpart(Field field) {
    Fragment fragment = findFragment(field.fragmentIndex());
    return fragment == null ? null : fragment.findField(field.index());
  }

  /** Returns whether that index belongs to a dropped collection. */
  public boolean isDropped(int fragmentIndex) {
    return fragmentIndex < fragmentIndexCount && findFragment(fragmentIndex) == null;
  }

  /** Returns whether a field or a collection was dropped. */
  public boolean hasDroppedParts() {
    return fragments.size() < fragmentIndexCount
        || fragments.stream().anyMatch(Fragment::hasDroppedFields);
  }

  public @Nullable Fragment findCollection(String collectionName) {
    for (Fragment collection : getCollections()) {
      if (collection.name().equals(collectionName)) {
        return collection;
      }
    }
    return null;
  }

  public Fragment getCollection(String collectionName) {
    return Objects.requireNonNull(findCollection(collectionName), collectionName);
  }

  /** Returns this schema with the presence that the function gives each field. */
  public Schema withPresence(Function<Field, Field.Presence> presence) {
    UnaryOperator<Field> mapper =
        field ->
            new Field(
                field.fragmentIndex(),
                field.index(),
                field.name(),
                field.type(),
                field.nullable(),
                presence.apply(field));
    return new Schema(
        name,
        identityName,
        identityType,
        fragments.stream()
            .map(
                fragment ->
                    new Fragment(
                        fragment.index(),
                        fragment.name(),
                        fragment.fields().stream().map(mapper).toList(),
                        fragment.rowWidth()))
            .toList(),
        fragmentIndexCount);
  }

  /** Numbers fragments and fields. Fields go to the header until the first collection begins. */
  public static final class Builder {
    private final String name;
    private final String identityName;
    private final DataType identityType;
    private final List<Fragment> fragments = new ArrayList<>();
    private final List<Field> fields = new ArrayList<>(List.of(VERSION_FIELD));
    private String fragmentName;
    private int fragmentIndex;
    private int rowWidth = 1;

    private Builder(String name, String identityName, DataType identityType) {
      this.name = name;
      this.identityName = identityName;
      this.identityType = identityType;
      this.fragmentName = name;
    }

    @CanIgnoreReturnValue
    public Builder addField(String fieldName, DataType type, boolean nullable) {
      fields.add(new Field(fragmentIndex, rowWidth++, fieldName, type, nullable));
      return this;
    }

    /** Leaves the next position to a dropped field. */
    @CanIgnoreReturnValue
    public Builder skipField() {
      rowWidth++;
      return this;
    }

    /** A collection that gets no field counts as dropped. */
    @CanIgnoreReturnValue
    public Builder beginCollection(String collectionName) {
      addFragment(fragments);
      fields.clear();
      fragmentIndex++;
      rowWidth = 0;
      fragmentName = collectionName;
      return this;
    }

    public Schema build() {
      List<Fragment> all = new ArrayList<>(fragments);
      addFragment(all);
      return new Schema(name, identityName, identityType, all, fragmentIndex + 1);
    }

    private void addFragment(List<Fragment> target) {
      if (!fields.isEmpty()) {
        target.add(new Fragment(fragmentIndex, fragmentName, fields, rowWidth));
      }
    }
  }
}
