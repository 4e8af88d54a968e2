package io.docfed.systemtests.differential;

import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.Map;

/** A user who reads the documents that match rowFilter. */
record Analyst(LocalFederation federation, String token, Term rowFilter) {
  static Analyst createUnrestricted(LocalFederation federation) {
    return new Analyst(
        federation,
        federation.getClient(0).token(),
        new Term("TRUE", ValueType.BOOLEAN, _ -> true));
  }

  static Analyst createRestricted(LocalFederation federation, String name, Term rowFilter) {
    String token =
        federation
            .getClient(0)
            .createAnalyst(name, rowFilter.sql().replaceAll("\\bd\\.", ""))
            .token();
    return new Analyst(federation, token, rowFilter);
  }

  ApiClient getClient(int mediatorIndex) {
    return new ApiClient(federation.getClient(mediatorIndex).address(), token);
  }

  boolean canRead(Map<String, Object> document) {
    return rowFilter.isTrue(Bindings.of(document));
  }
}
