package io.docfed.systemtests.release;

/** Format 1, which this release also used for materialized views. */
class SecondReleaseCompatibilityTest extends ReleaseCompatibilityTest {
  SecondReleaseCompatibilityTest() {
    super("77807e3b");
  }
}
