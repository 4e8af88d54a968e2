package io.docfed.benchmark.driver;

import io.docfed.benchmark.report.Completion;

/** One scheduled request, and the handling of its response. Used on one event loop. */
abstract class Exchange {
  final long scheduledTime;

  /** The host and port that the request was sent to. */
  String mediatorAddress = "";

  Exchange(long scheduledTime) {
    this.scheduledTime = scheduledTime;
  }

  abstract String getPath();

  /** Returns the body to post. Called once, immediately before sending. */
  abstract byte[] beginRequest();

  /** May throw {@link WrongAnswerException}. The bytes are valid only during the call. */
  abstract Completion checkResponse(int status, byte[] bytes, int length);

  /** Called exactly once, also if the request was never sent. */
  abstract void recordCompletion(long sentTime, long completionTime, Completion completion);
}
