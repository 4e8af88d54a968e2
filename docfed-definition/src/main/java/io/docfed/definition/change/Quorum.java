package io.docfed.definition.change;

import java.util.List;

/** Some voters, of which at least minAcceptedCount must accept a proposal, and none refuse it. */
public record Quorum(List<String> voterNames, int minAcceptedCount) {
  public static Quorum ofVoter(String voterName) {
    return new Quorum(List.of(voterName), 1);
  }
}
