package io.epochsync.core.patient;

import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Prefetch;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The image of a copy or of its view, which the holder keeps current until the cache drops it. It
 * and its pages are loaded through misses; see {@link CachedStore}. Owned by the state thread.
 */
final class CachedImage extends Cache.Item {
  private final PatientCopy copy;
  private final PatientStorage storage;
  private final PatientImage.Scope scope;

  /** The entries by which the image is ahead of the copy. */
  private final Supplier<Collection<JournalEntry>> pendingEntries;

  private final Set<ContentPage> loadedPages = new HashSet<>();
  private long loadedPageBytes;
  private @Nullable PatientImage image;
  private int pageGeneration;

  /** Whether a load has found that a checkpoint replaced a page of the image. */
  private boolean hasOutdatedPages;

  private boolean isClosed;

  CachedImage(
      PatientCopy copy, PatientStorage storage, Supplier<Collection<JournalEntry>> pendingEntries) {
    this(copy, storage, PatientImage.Scope.RECORDS_AND_LEDGER, pendingEntries);
  }

  CachedImage(
      PatientCopy copy,
      PatientStorage storage,
      PatientImage.Scope scope,
      Supplier<Collection<JournalEntry>> pendingEntries) {
    super(storage.store, storage.store.caches.images());
    this.copy = copy;
    this.storage = storage;
    this.scope = scope;
    this.pendingEntries = pendingEntries;
  }

  boolean isLoaded() {
    // A new image needs no memory for what a fold has moved into pages.
    if (image != null && pageGeneration != copy.getPageGeneration()) {
      dropImage();
    }
    return image != null;
  }

  PatientImage getImage() {
    if (!isLoaded()) {
      storage.store.handleMiss(createImageLoad());
    }
    markUsed();
    takeExemption();
    return Objects.requireNonNull(image);
  }

  void applyEntry(JournalEntry entry) {
    if (isLoaded()) {
      Objects.requireNonNull(image).apply(entry);
      chargeImage();
    }
  }

  /** Drops the image of {@code cached} for good, because its holder no longer keeps it current. */
  static void close(@Nullable CachedImage cached) {
    if (cached != null) {
      cached.isClosed = true;
      cached.dropImage();
    }
  }

  private void dropImage() {
    image = null;
    forgetPages();
  }

  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    loadedPages.removeIf(ContentPage::unload);
    loadedPageBytes = loadedPages.stream().mapToLong(ContentPage::estimateBytes).sum();
    if (wasRecentlyUsed || isKeptForLongBuffer()) {
      chargeImage();
    } else {
      dropImage();
    }
  }

  /**
   * Each write would load a long buffer again. Its segment is charged for the decoded buffer but
   * not for the stored content, so an image that mostly has the latter needs the exemption.
   */
  private boolean isKeptForLongBuffer() {
    return image != null
        && copy.content.hasLongBuffer()
        && loadedPageBytes < image.estimateBytes()
        && (isExempt() || image.estimateBytes() <= 2 * copy.content.getBufferChargeBytes());
  }

  private Prefetch.Load createImageLoad() {
    long outdatedEntryCount = image == null ? -1 : image.foldedEntryCount;
    return copy.createLoad(
        this,
        copy.estimateLoadBytes(),
        (snapshot, store) -> {
          PatientImage loaded = snapshot.loadImage(store, scope);
          if (loaded == null) {
            return null;
          }
          snapshot.checkFoldedAfter(loaded.foldedEntryCount, outdatedEntryCount);
          loaded.getLedger().getKeyTable().indexAppliedKeys();
          return () -> installImage(loaded);
        });
  }

  private @Nullable CachedImage installImage(PatientImage loaded) {
    if (image != null && !hasOutdatedPages) {
      return this;
    }
    if (isClosed || !copy.catchUp(loaded.entryCount, loaded::apply)) {
      return null;
    }
    pendingEntries.get().forEach(loaded::apply);
    if (image == null) {
      image = loaded;
      loaded.pageLoader =
          pages ->
              storage.store.handleMiss(
                  hasOutdatedPages ? createImageLoad() : createPageLoad(pages));
    } else {
      image.adoptContent(loaded);
    }
    pageGeneration = copy.getPageGeneration();
    forgetPages();
    return this;
  }

  private Prefetch.Load createPageLoad(List<? extends ContentPage> pages) {
    RecordSet owner = Objects.requireNonNull(image).getRecords();
    var loads = pages.stream().map(ContentPage::createLoad).toList();
    return copy.createLoad(
        pages,
        pages.stream().mapToLong(ContentPage::estimateBytes).sum(),
        (snapshot, store) -> {
          Runnable completion = readPages(pages, loads, snapshot.rows().createPageReader(store));
          return () -> {
            if (image == null || !image.getRecords().equals(owner)) {
              return null;
            }
            completion.run();
            return this;
          };
        });
  }

  /** Runs on a worker, and returns what remains for the state thread. */
  private Runnable readPages(
      List<? extends ContentPage> pages,
      List<Function<ContentPage.RowReader, Runnable>> loads,
      ContentPage.RowReader rows) {
    try {
      List<Runnable> completions = loads.stream().map(load -> load.apply(rows)).toList();
      return () -> {
        completions.forEach(Runnable::run);
        pages.forEach(page -> loadedPageBytes += loadedPages.add(page) ? page.estimateBytes() : 0);
        chargeImage();
      };
    } catch (OutdatedImageException e) {
      return () -> hasOutdatedPages = true;
    }
  }

  private void forgetPages() {
    hasOutdatedPages = false;
    loadedPages.clear();
    loadedPageBytes = 0;
    chargeImage();
  }

  private void chargeImage() {
    chargeBytes(image == null ? 0 : image.estimateBytes() + loadedPageBytes);
  }
}
