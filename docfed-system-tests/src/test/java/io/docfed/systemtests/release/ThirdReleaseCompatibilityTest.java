package io.docfed.systemtests.release;

/** Format 2, with replicas, created tables, MongoDB, an appended field and a forced adoption. */
class ThirdReleaseCompatibilityTest extends ReleaseCompatibilityTest {
  ThirdReleaseCompatibilityTest() {
    super("c32f41a6");
  }
}
