package io.epochsync.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PreloaderTest {
  private int callCount;

  @Test
  void repeatsARefusedListingUntilItSucceeds() throws Exception {
    Preloader.listHeldWrites(createService(2), null, 10);

    assertThat(callCount).isEqualTo(3);
  }

  @Test
  void failsAfterFiveRefusals() {
    assertThatThrownBy(() -> Preloader.listHeldWrites(createService(6), null, 10))
        .hasMessageContaining("a replica has started");
    assertThat(callCount).isEqualTo(5);
  }

  private HeldWriteService createService(int refusalCount) {
    return (HeldWriteService)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {HeldWriteService.class},
            (_, _, _) ->
                ++callCount <= refusalCount
                    ? failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "a replica has started"))
                    : completedFuture(new AdminService.Listing<>(List.of(), null)));
  }
}
