package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

final class ThreadResourcesTest {
  @Test
  void releasesTheResourcesOfEndedThreadsOnly() throws InterruptedException {
    Set<Object> openResources = ConcurrentHashMap.newKeySet();
    ThreadResources<Object> resources =
        new ThreadResources<>(
            () -> {
              Object resource = new Object();
              openResources.add(resource);
              return resource;
            },
            openResources::remove);
    Object ownResource = resources.getResource();

    for (int index = 0; index < 100; index++) {
      Thread thread = new Thread(resources::getResource);
      thread.start();
      thread.join();
    }

    assertThat(openResources).hasSize(2).contains(ownResource);
    assertThat(resources.getResource()).isSameAs(ownResource);
  }
}
