package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short fault run reaches only some steps, and would not detect that another was renamed. */
class AmendmentStepTest {
  @ParameterizedTest
  @EnumSource
  void breakpointMethodExists(AmendmentStep step) throws ClassNotFoundException {
    assertThat(step.isMethodDeclared()).isTrue();
  }
}
