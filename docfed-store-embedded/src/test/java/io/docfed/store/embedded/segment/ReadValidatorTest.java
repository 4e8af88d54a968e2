package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Simulates a page that is read from the disk again at each point of a read. */
class ReadValidatorTest {
  private static final Path PATH = Path.of("tested.segment");
  private static final int SECTION_BYTES = 2 * BlockChecksums.BLOCK_BYTES;
  private static final int OFFSET = 64;

  private final byte[] bytes = new byte[SECTION_BYTES + 2 * Integer.BYTES];
  private final MemorySegment file = MemorySegment.ofArray(bytes);
  private final ReadValidator validator = new ReadValidator(PATH);
  private final BlockChecksums checksums = new BlockChecksums(PATH, file, SECTION_BYTES);
  private final WriteChecksum written = new WriteChecksum();
  private final Memory memory = new Memory(file, checksums, null);

  /** The dictionary's only byte is at OFFSET. */
  @BeforeEach
  void writeSegment() {
    createColumn(new Memory(file, null, written))
        .getEntries()
        .set(0, "a".getBytes(StandardCharsets.UTF_8), 0, 1);
    checksums.writeTable(written);
  }

  @Test
  void verifiesABlockInEachRead() {
    assertThat(validator.runRead(this::readWord)).isEqualTo('a');
    bytes[OFFSET + Long.BYTES] = 1;
    assertCorrupt(validator, this::readWord);
  }

  @Test
  void findsDamageBetweenVerificationAndUse() {
    assertCorrupt(
        validator,
        () -> {
          memory.verifyRange(OFFSET, Long.BYTES);
          reloadByte('b');
          return memory.getUnverifiedLong(OFFSET);
        });
  }

  @Test
  void cachesNoStringFromPageDamagedAfterItsVerification() {
    DictionaryColumn column = createColumn(memory);
    assertCorrupt(
        validator,
        () -> {
          memory.verifyRange(OFFSET, Long.BYTES);
          reloadByte('b');
          return String.valueOf(column.get(0));
        });
    reloadByte('a');
    assertThat(validator.runRead(() -> String.valueOf(column.get(0)))).isEqualTo("a");
  }

  @Test
  void reportsDamageInsteadOfExceptionThatItCauses() {
    validator.runRead(this::readWord);
    reloadByte('\0');
    assertCorrupt(validator, () -> 1 / readWord());
  }

  @Test
  void cachesNoStringFromDamagedPage() {
    DictionaryColumn column = createColumn(memory);
    validator.runRead(this::readWord);
    reloadByte('b');
    assertCorrupt(validator, () -> String.valueOf(column.get(0)));
    reloadByte('a');
    assertThat(validator.runRead(() -> String.valueOf(column.get(0)))).isEqualTo("a");
  }

  @Test
  void computesNoChecksumsOverPageDamagedWhileWriting() {
    reloadByte('b');
    assertThatThrownBy(() -> checksums.writeTable(written))
        .isInstanceOf(CorruptSegmentException.class);
  }

  private static DictionaryColumn createColumn(Memory memory) {
    SectionAllocator sections = new SectionAllocator(memory);
    return new DictionaryColumn(
        new SegmentLayout.Dictionary(0, false, new SegmentLayout.Strings(1, 1)),
        new RowAllocator(sections, 1, 0),
        sections);
  }

  private long readWord() {
    return memory.getLong(OFFSET);
  }

  private void reloadByte(char value) {
    bytes[OFFSET] = (byte) value;
  }

  private static void assertCorrupt(
      ReadValidator validator, ScopedValue.CallableOp<?, RuntimeException> reader) {
    assertThatThrownBy(() -> validator.runRead(reader))
        .isInstanceOf(CorruptSegmentException.class)
        .hasMessageContaining(PATH + " is corrupt");
  }
}
