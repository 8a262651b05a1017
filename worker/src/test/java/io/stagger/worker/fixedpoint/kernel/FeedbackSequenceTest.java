package io.stagger.worker.fixedpoint.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedbackSequenceTest {
  private static final double NOISE = 1e-12;

  /** Plain iteration would be more than 0.01 away from the limit. */
  @ParameterizedTest
  @CsvSource({"0.7225, 1", "0.7225, 2", "0.614, 3", "0.522, 4", "0.98, 2"})
  void findsLimitOfCycleWhoseInputsRepeat(double gain, int lag) {
    SplittableRandom random = new SplittableRandom(lag);
    FeedbackSequence sequence = new FeedbackSequence();
    double[] published = Arrays.copyOf(random.doubles(lag).toArray(), 2 * lag + 3);
    for (int index = lag; index < published.length; index++) {
      for (int repeatCount = random.nextInt(1, 4); repeatCount > 0; repeatCount--) {
        published[index] = sequence.predictLimit(1 + gain * published[index - lag], NOISE);
      }
    }
    assertThat(published[published.length - 1]).isCloseTo(1 / (1 - gain), within(1e-8));
  }

  @Test
  void revisesLimitWhileOtherInputsConverge() {
    FeedbackSequence sequence = new FeedbackSequence();
    double published = 0;
    for (int round = 0; round < 10; round++) {
      published = sequence.predictLimit(1 + Math.pow(0.1, round + 1) + 0.75 * published, NOISE);
    }
    assertThat(published).isCloseTo(4, within(1e-8));
  }

  @Test
  void withdrawsLimitThatCausesNoTerm() {
    FeedbackSequence sequence = new FeedbackSequence();
    double published = 0;
    for (double term : new double[] {8, 12, 14, 15}) {
      published = sequence.predictLimit(term, NOISE);
    }
    assertThat(published).isEqualTo(16);

    for (int round = 0; round < 4; round++) {
      published = sequence.predictLimit(published, NOISE);
    }
    assertThat(published).isEqualTo(15);
  }
}
