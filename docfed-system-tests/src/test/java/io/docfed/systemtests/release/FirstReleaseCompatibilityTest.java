package io.docfed.systemtests.release;

/** Format 1, with embedded sources and an adopted PostgreSQL source. */
class FirstReleaseCompatibilityTest extends ReleaseCompatibilityTest {
  FirstReleaseCompatibilityTest() {
    super("376e76e");
  }
}
