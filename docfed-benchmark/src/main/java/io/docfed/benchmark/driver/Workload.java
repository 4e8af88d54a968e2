package io.docfed.benchmark.driver;

import io.docfed.benchmark.check.AmendmentJournal;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.AmendmentGenerator;
import io.docfed.benchmark.workload.SearchGenerator;

/** What all runs against one cluster share. */
record Workload(
    Target target,
    LoadSettings settings,
    CustomsGenerator data,
    SearchGenerator searches,
    AmendmentGenerator amendments,
    AmendmentJournal journal) {
  static Workload create(
      Target target, LoadSettings settings, CustomsGenerator data, AmendmentJournal journal) {
    return new Workload(
        target,
        settings,
        data,
        new SearchGenerator(data, settings.searchParameters()),
        new AmendmentGenerator(data.getDossierCount(), journal.getLastUsedId()),
        journal);
  }
}
