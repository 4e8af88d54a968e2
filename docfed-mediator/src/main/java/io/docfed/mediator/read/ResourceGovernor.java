package io.docfed.mediator.read;

/** Admission control for one running query. Its methods may be called from several threads. */
public interface ResourceGovernor {
  ResourceGovernor UNLIMITED =
      new ResourceGovernor() {
        @Override
        public boolean admitWork(QueryContext context) {
          return false;
        }

        @Override
        public void reserveMemory(long byteCount) {}

        @Override
        public void releaseMemory(long byteCount) {}
      };

  /**
   * Called before each slice of work. May block while the query waits for its lane, or throw
   * OVERLOADED.
   *
   * @return whether the query is in the bulk lane
   */
  boolean admitWork(QueryContext context);

  /** Accounts for memory until it is released or the query ends. May block or throw. */
  void reserveMemory(long byteCount);

  void releaseMemory(long byteCount);

  /** Accounts for responses that have just arrived. Never blocks, and may throw. */
  default void reserveResponseMemory(long byteCount) {}

  /** Releases all bytes of {@link #reserveResponseMemory}. */
  default void releaseResponseMemory() {}

  /** Reserves a positive count, and releases a negative one. */
  default void changeMemory(long byteCount) {
    if (byteCount > 0) {
      reserveMemory(byteCount);
    } else {
      releaseMemory(-byteCount);
    }
  }
}
