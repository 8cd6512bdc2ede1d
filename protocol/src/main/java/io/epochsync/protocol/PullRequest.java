package io.epochsync.protocol;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a pull.
 *
 * @param store the ID of the client's store
 * @param isErasurePending whether a file of that store may still hold removed text
 * @param isSinglePage whether a binary response ends after its first planned page
 * @param priorityPatients unless it is empty, the response has the states of these patients instead
 *     of what follows the cursor
 * @param uploadPatients those whose removals the pull does not confirm, because the store has yet
 *     to upload their attachments
 */
public record PullRequest(
    String team,
    @Nullable String cursor,
    boolean fromHead,
    int maxBytes,
    int waitSeconds,
    boolean follow,
    @Nullable String store,
    boolean isErasurePending,
    boolean isSinglePage,
    List<String> priorityPatients,
    List<String> uploadPatients) {
  /** What {@code GET /v1/teams} lists in {@code capabilities} if pulls accept that member. */
  public static final String PRIORITY_CAPABILITY = "priorityPatients";

  /** The same for {@code uploadPatients}. */
  public static final String UPLOAD_CAPABILITY = "uploadPatients";

  /** The header in which a client sends its name and version. */
  public static final String CLIENT_HEADER = "Epochsync-Client";

  /** Has the ID of the cluster's history in a response, and of the store's in a push. */
  public static final String HISTORY_HEADER = "Epochsync-History";

  /** Creates a pull that names no patient. */
  public PullRequest(
      String team,
      @Nullable String cursor,
      boolean fromHead,
      int maxBytes,
      int waitSeconds,
      boolean follow,
      @Nullable String store,
      boolean isErasurePending,
      boolean isSinglePage) {
    this(
        team,
        cursor,
        fromHead,
        maxBytes,
        waitSeconds,
        follow,
        store,
        isErasurePending,
        isSinglePage,
        Collections.emptyList(),
        Collections.emptyList());
  }

  /** Creates a pull that names no store. */
  public PullRequest(
      String team,
      @Nullable String cursor,
      boolean fromHead,
      int maxBytes,
      int waitSeconds,
      boolean follow) {
    this(team, cursor, fromHead, maxBytes, waitSeconds, follow, null, false, false);
  }

  public static PullRequest of(String team, @Nullable String cursor) {
    return new PullRequest(team, cursor, false, Limits.DEFAULT_PAGE_BYTES, 0, false);
  }

  public PullRequest withPriorityPatients(List<String> patients) {
    return new PullRequest(
        team,
        cursor,
        fromHead,
        maxBytes,
        waitSeconds,
        follow,
        store,
        isErasurePending,
        isSinglePage,
        patients,
        uploadPatients);
  }

  public boolean hasPriorityPatients() {
    return !priorityPatients.isEmpty();
  }
}
