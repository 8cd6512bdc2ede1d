package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limit for states of a connection whose segments have 1,000 bytes. */
class WriteLimitTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # state                       | in flight | unsent | window | cwnd | buffer | tail  | writes | watermark
      idle connection               | 0         | 0      | 64000  | 10   | 5000   | true  | 5000   | 65536
      body exceeds the window       | 2         | 0      | 5000   | 10   | 9000   | true  | 3001   | 1
      probe byte is queued          | 0         | 1      | 0      | 10   | 9000   | false | 0      | 1
      tail exceeds the window       | 0         | 0      | 4999   | 10   | 5000   | true  | 4936   | 1
      tail is never the probe       | 0         | 0      | 63     | 10   | 64     | true  | 0      | 1
      slow link                     | 4         | 0      | 640000 | 4    | 90000  | false | 4000   | 1
      congestion window is full     | 4         | 0      | 640000 | 4    | 3000   | true  | 2936   | 1
      tail waits for the body       | 100       | 500    | 640000 | 100  | 64     | true  | 0      | 1
      tail follows the body         | 100       | 0      | 640000 | 100  | 64     | true  | 64     | 65536
      fast link                     | 100       | 500    | 640000 | 100  | 200000 | false | 200000 | 65536
      """)
  void limitsTheWrite(
      String state,
      int segmentCount,
      int unsentBytes,
      int receiveWindowBytes,
      int congestionWindowSegments,
      int bufferBytes,
      boolean hasTail,
      int expectedBytes,
      int expectedWatermarkBytes) {
    long acknowledgedBytes = 5L << 30;
    var flight =
        new SendQueue.Flight(
            segmentCount,
            acknowledgedBytes,
            unsentBytes,
            0,
            receiveWindowBytes,
            congestionWindowSegments,
            1000,
            false);
    long writtenBytes = acknowledgedBytes + 1000L * segmentCount + unsentBytes;
    assertThat(WriteLimit.compute(flight, writtenBytes, bufferBytes, hasTail))
        .as(state)
        .isEqualTo(new WriteLimit(expectedBytes, expectedWatermarkBytes));
  }
}
