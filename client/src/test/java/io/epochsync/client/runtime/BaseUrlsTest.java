package io.epochsync.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BaseUrlsTest {
  @ParameterizedTest
  @ValueSource(strings = {"https://sync.invalid", "http://127.0.0.1:7400", "http://[::1]:7400"})
  void acceptsTlsOrLoopback(String baseUrl) {
    assertThat(BaseUrls.requireSecure(baseUrl + "/")).isEqualTo(baseUrl);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://sync.invalid",
        "http://127.0.0.1.sync.invalid",
        "http://localhost@sync.invalid",
        "sync.invalid:7400"
      })
  void refusesOtherUrls(String baseUrl) {
    assertThatThrownBy(() -> BaseUrls.requireSecure(baseUrl))
        .hasMessageContaining(baseUrl)
        .hasMessageContaining("https");
  }
}
