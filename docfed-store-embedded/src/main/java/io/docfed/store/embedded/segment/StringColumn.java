package io.docfed.store.embedded.segment;

/** A column whose values start with an entry of a dictionary: all of the value, or its head. */
sealed interface StringColumn extends StoredColumn permits DictionaryColumn, TextColumn {
  StringTable getEntries();

  /** Returns each row's entry. A null row has the empty entry, or the code after the last. */
  BitField getEntryCodes();
}
