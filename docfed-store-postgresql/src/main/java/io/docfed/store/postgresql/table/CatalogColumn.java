package io.docfed.store.postgresql.table;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column, with any domain resolved to its base type.
 *
 * @param typeName the internal name, such as {@code int4}
 * @param sqlType the name for a cast, without length or precision
 * @param modifier PostgreSQL's encoding of the length or precision, or -1. That of money is the one
 *     of a numeric column with the same scale
 * @param isDeclaredNotNull whether it has a NOT NULL constraint, enforced or not
 * @param collation the quoted name, or null if the type has none
 * @param isDeterministic whether the collation calls only identical strings equal
 * @param hasCodePointOrder whether the collation orders as the engine does
 * @param isRemote whether another server may evaluate conditions on it, with a collation of its own
 * @param isGenerated whether the database computes it from the row's other columns
 * @param hasDecimalComma whether the session's lc_monetary reads a comma as the point of money
 * @param element the elements of an array, as a column that is named {@link #ELEMENT_NAME}
 */
public record CatalogColumn(
    String name,
    String typeName,
    String sqlType,
    int modifier,
    boolean nullable,
    boolean isDeclaredNotNull,
    @Nullable String collation,
    boolean isDeterministic,
    boolean hasCodePointOrder,
    List<String> enumLabels,
    boolean isRemote,
    boolean isGenerated,
    boolean hasDecimalComma,
    @Nullable CatalogColumn element) {
  static final String ELEMENT_NAME = "docfed_element";
  private static final int MODIFIER_OFFSET = 4;

  CatalogColumn withName(String newName) {
    return new CatalogColumn(
        newName,
        typeName,
        sqlType,
        modifier,
        nullable,
        isDeclaredNotNull,
        collation,
        isDeterministic,
        hasCodePointOrder,
        enumLabels,
        isRemote,
        isGenerated,
        hasDecimalComma,
        element);
  }

  public boolean hasType(String... typeNames) {
    return Arrays.asList(typeNames).contains(typeName);
  }

  public boolean isInteger() {
    return hasType("int2", "int4", "int8");
  }

  /** Returns the most characters of a varchar or char column. */
  int getMaxLength() {
    return modifier < 0 ? Integer.MAX_VALUE : modifier - MODIFIER_OFFSET;
  }

  /** Returns the digit count of a numeric column that has a modifier. */
  public int getPrecision() {
    return (modifier - MODIFIER_OFFSET) >> 16;
  }

  /** Returns the scale, an 11-bit signed number, of a numeric column that has a modifier. */
  public int getScale() {
    return (modifier - MODIFIER_OFFSET) << 21 >> 21;
  }
}
