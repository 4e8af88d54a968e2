package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import org.junit.jupiter.api.Test;

class ConsoleTest extends ClusterTestBase {
  @Test
  void servesOnlyItsOwnFilesUnderAContentSecurityPolicy() {
    assertThat(admin.get("/").headers().firstValue("content-security-policy").orElseThrow())
        .startsWith("default-src 'self'");
    admin.get("/console/..%2Fopenapi.yaml").assertError(ErrorCode.NOT_FOUND, "no file");
    admin.get("/console/%2E%2E/openapi.yaml").assertError(ErrorCode.NOT_FOUND, "no file");
  }
}
