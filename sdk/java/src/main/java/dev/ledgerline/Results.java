package dev.ledgerline;

import dev.ledgerline.v1.Answer;
import dev.ledgerline.v1.ReadResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The answers to some reads, all as of one instant. */
public final class Results {
  private final Map<dev.ledgerline.v1.Read, Answer> answers = new HashMap<>();
  private final ReadResponse response;

  Results(List<Read<?>> reads, ReadResponse response) {
    this.response = response;
    Warnings.log(response.getWarningsList());
    for (int index = 0; index < reads.size(); index++) {
      answers.put(reads.get(index).message(), response.getResults(index));
    }
  }

  /** Returns the answer to one of the reads. */
  public <T> T get(Read<T> read) {
    Answer answer = answers.get(read.message());
    if (answer == null) {
      throw new IllegalArgumentException("that read was not among those made");
    }
    return read.decode().apply(answer);
  }

  /** Returns the instant. */
  public Timestamp snapshot() {
    return new Timestamp(response.getSnapshot());
  }

  /**
   * Returns whether a snapshot was named, and one of the reads would already answer differently.
   */
  public boolean isStale() {
    return response.getStale();
  }
}
