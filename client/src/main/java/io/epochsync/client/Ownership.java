package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.store.Storage;
import io.epochsync.client.wire.Problem;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which user and device own the store, and refuses access after a token of anyone else.
 *
 * <p>{@link ClientConfig#user} or the first token decides the owner of a new store. A store that an
 * earlier release left without an owner needs {@link ClientConfig#user} or an {@link OwnerProver}.
 */
final class Ownership {
  private final SyncContext context;

  /** The owner that this instance decided, while the storage has failed to record it. */
  private @Nullable Identity unsavedOwner;

  /** Why access is refused, or null if it is permitted. */
  private @Nullable Problem mismatch;

  private boolean isMarkerSet;

  Ownership(SyncContext context) {
    this.context = context;
  }

  /** Continues the refusal of an earlier process. Call it before any other method. */
  void loadMismatch() {
    isMarkerSet = context.storage.hasMarker(Storage.Marker.FOREIGN_IDENTITY);
    if (isMarkerSet) {
      mismatch =
          Problem.ofLocalFailure(
              Problem.IDENTITY_MISMATCH, "the last token before the restart was not the owner's");
    }
  }

  @Nullable Identity getOwner() {
    return unsavedOwner != null ? unsavedOwner : context.store.getMetadata().owner();
  }

  boolean needsProof() {
    return getOwner() == null && context.store.getMetadata().needsOwnerProof();
  }

  /** Binds the store to {@link ClientConfig#user}, or throws if it belongs to another user. */
  void requireConfiguredUser() {
    String user = context.config.user();
    Identity owner = getOwner();
    if (user != null && owner == null) {
      bindStore(new Identity(user, null));
    } else if (user != null && owner != null && !owner.user().equals(user)) {
      throw new SyncException(
          "open refused",
          Problem.ofLocalFailure(
              Problem.IDENTITY_MISMATCH,
              "the store belongs to " + owner + ", but the configured user is \"" + user + "\""));
    }
  }

  /** Accepts the {@code identity} of a token, or throws if the store has another owner. */
  void requireOwner(@Nullable Identity identity) {
    if (needsProof()) {
      return;
    }
    Identity owner = getOwner();
    if (owner != null && !owner.matches(identity)) {
      Problem problem =
          Problem.ofLocalFailure(
              Problem.IDENTITY_MISMATCH,
              "the store belongs to "
                  + owner
                  + ", but the token names "
                  + (identity == null ? "no user" : identity));
      if (identity != null) {
        // Text that names no user, such as the empty string, is nobody's token.
        setMismatch(problem);
      }
      throw new SyncException("sync refused", problem);
    }
    if (identity != null) {
      bindStore(identity);
    }
  }

  /** Makes {@code owner} the owner, and permits access. */
  void bindStore(Identity owner) {
    if (!owner.equals(context.store.getMetadata().owner())) {
      // A full disk must not stop the request. The next token repeats the update.
      unsavedOwner = context.tryUpdate(() -> context.store.setOwner(owner)) ? null : owner;
    }
    setMismatch(null);
  }

  /** Refuses access because of {@code problem}, or permits it again if that is null. */
  void setMismatch(@Nullable Problem problem) {
    if ((problem == null) != (mismatch == null)) {
      Set<String> patients = new TreeSet<>();
      context.store.listTeams().forEach(team -> patients.addAll(context.store.listPatients(team)));
      context
          .store
          .getWrites()
          .listWrites()
          .forEach(write -> patients.add(write.mutation().patient()));
      context.notifyPatientsChanged(patients);
    }
    mismatch = problem;
    updateMarker();
  }

  /**
   * Throws {@link SyncException} if the latest token was not the owner's. It then asks for a new
   * token, so that access also returns while the client is not syncing.
   */
  void requireAccess() {
    Problem problem = mismatch;
    if (problem != null) {
      context.tokenSource.refreshToken();
      throw new SyncException("access refused", problem);
    }
  }

  /** Forgets the owner of a store that was wiped. */
  void reset() {
    unsavedOwner = null;
    mismatch = null;
    updateMarker();
    requireConfiguredUser();
  }

  /** If this fails, the next token repeats it. */
  private void updateMarker() {
    boolean isNeeded = mismatch != null;
    if (isNeeded != isMarkerSet
        && context.storage.trySetMarker(Storage.Marker.FOREIGN_IDENTITY, isNeeded)) {
      isMarkerSet = isNeeded;
    }
  }
}
