package io.epochsync.server;

import com.nimbusds.jose.JOSEException;
import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.http.Response;
import io.epochsync.server.json.HeldDocuments;
import java.text.ParseException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies one token and lists a few pages of held writes in the background, once for each start.
 * The JVM otherwise loads and links about 300 classes during a user's first request, partly on the
 * HTTP and state threads (journal/team-reviews.md). Neither readiness nor any request waits for it.
 */
final class Preloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Preloader.class);
  private static final long READINESS_POLL_MILLIS = 100;
  private static final int MAX_LISTING_ATTEMPTS = 5;
  private static final long RETRY_DELAY_MILLIS = 200;

  /** A listing of all teams reads this many writes in each partition. */
  private static final int MIXED_PAGE_LIMIT = 10;

  private static final int TEAM_COUNT = 4;
  private static final int TEAM_PAGE_LIMIT = 1000;

  private final Thread thread;

  Preloader(ClusterNode node) {
    thread = Thread.ofPlatform().name("preloader").daemon().start(() -> runRequests(node));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void runRequests(ClusterNode node) {
    try {
      Authenticator.warmUp();
      while (!node.getReadiness().isReady()) {
        Thread.sleep(READINESS_POLL_MILLIS);
      }
      listHeldWrites(node.getHeldWriteService(), null, MIXED_PAGE_LIMIT);
      for (TeamRef team : node.getClusterService().listTeams(null, TEAM_COUNT).get().items()) {
        listHeldWrites(node.getHeldWriteService(), team.name(), TEAM_PAGE_LIMIT);
      }
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
    } catch (ApiException | ExecutionException | JOSEException | ParseException error) {
      // Another node can still be starting. Only the first review is slower.
      LOGGER.debug("the classes of a review were not loaded in advance", error);
    }
  }

  static void listHeldWrites(HeldWriteService service, @Nullable String team, int limit)
      throws ExecutionException, InterruptedException {
    var filter = new HeldWriteService.Filter(team, null, null, false, null, null);
    for (int attempt = 1; ; attempt++) {
      try {
        var listing =
            service.listHeldWrites(filter, null, null, limit, /* allowsPartial= */ false).get();
        var _ = Response.createListing("held", listing, HeldDocuments::describeWrite).body().get();
        return;
      } catch (ExecutionException failure) {
        // A listing is refused if a replica starts during it, which is likely after a node's start.
        if (attempt == MAX_LISTING_ATTEMPTS) {
          throw failure;
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }
}
