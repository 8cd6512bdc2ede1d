package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.Cache;
import org.jspecify.annotations.Nullable;

/** An image that its holder keeps current, until the cache drops it. Owned by the state thread. */
final class CachedImage extends Cache.Item {
  private final Hashes hashes;
  private @Nullable PatientImage image;

  CachedImage(PatientStorage storage, PatientImage image) {
    super(storage.store, storage.store.caches.images());
    this.image = image;
    hashes = storage.hashes;
    chargeBytes(image.estimateBytes());
  }

  /** Returns null if there is no {@code cached} image, or it was dropped. */
  static @Nullable PatientImage findImage(@Nullable CachedImage cached) {
    if (cached == null || cached.image == null) {
      return null;
    }
    cached.markUsed();
    return cached.image;
  }

  static void applyEntry(@Nullable CachedImage cached, JournalEntry entry) {
    if (cached != null && cached.image != null) {
      cached.image.apply(entry, cached.hashes);
      cached.chargeBytes(cached.image.estimateBytes());
    }
  }

  static void dropImage(@Nullable CachedImage cached) {
    if (cached != null) {
      cached.image = null;
      cached.chargeBytes(0);
    }
  }

  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    if (!wasRecentlyUsed) {
      dropImage(this);
    }
  }
}
