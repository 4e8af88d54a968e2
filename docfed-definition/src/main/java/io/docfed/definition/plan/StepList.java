package io.docfed.definition.plan;

import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import java.util.ArrayList;
import java.util.List;

/** Collects the steps of a plan, and locates its refusals in the proposed federation file. */
final class StepList {
  private final ConfigNode file;
  private final List<Step> steps = new ArrayList<>();

  StepList(ConfigNode file) {
    this.file = file;
  }

  void add(Step.Effect effect, String description) {
    steps.add(new Step(description, effect));
  }

  List<Step> getSteps() {
    return List.copyOf(steps);
  }

  /** Returns the refusal of the value at that path of keys. */
  ConfigException createError(String reason, String... keys) {
    return file.findClosest(keys).createError(reason);
  }
}
