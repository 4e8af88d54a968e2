package io.docfed.model.schema;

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
 * @param fragments the header, then the collections
 */
public record Schema(
    String name, String identityName, DataType identityType, List<Fragment> fragments) {
  public static final int HEADER_INDEX = 0;

  /** The commit number of a document's last amendment, held with the root of its header. */
  public static final Field VERSION_FIELD =
      new Field(HEADER_INDEX, 0, "_version", DataType.BIGINT, false);

  public Schema {
    fragments = List.copyOf(fragments);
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

  public Fragment getFragment(int fragmentIndex) {
    return fragments.get(fragmentIndex);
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
                        fragment.fields().stream().map(mapper).toList()))
            .toList());
  }

  /** Numbers fragments and fields. Fields go to the header until the first collection begins. */
  public static final class Builder {
    private final String name;
    private final String identityName;
    private final DataType identityType;
    private final List<Fragment> fragments = new ArrayList<>();
    private final List<Field> fields = new ArrayList<>(List.of(VERSION_FIELD));
    private String fragmentName;

    private Builder(String name, String identityName, DataType identityType) {
      this.name = name;
      this.identityName = identityName;
      this.identityType = identityType;
      this.fragmentName = name;
    }

    @CanIgnoreReturnValue
    public Builder addField(String fieldName, DataType type, boolean nullable) {
      fields.add(new Field(fragments.size(), fields.size(), fieldName, type, nullable));
      return this;
    }

    @CanIgnoreReturnValue
    public Builder beginCollection(String collectionName) {
      fragments.add(new Fragment(fragments.size(), fragmentName, fields));
      fields.clear();
      fragmentName = collectionName;
      return this;
    }

    public Schema build() {
      List<Fragment> all = new ArrayList<>(fragments);
      all.add(new Fragment(all.size(), fragmentName, fields));
      return new Schema(name, identityName, identityType, all);
    }
  }
}
