package io.docfed.model.expression;

/** Counts work for each character that a matcher reads. */
record MeteredText(String text, WorkMeter meter, int workPerCharacter) implements CharSequence {
  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    meter.addWork(workPerCharacter);
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
