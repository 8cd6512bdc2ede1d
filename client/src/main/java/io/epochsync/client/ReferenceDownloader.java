package io.epochsync.client;

import io.epochsync.client.wire.FileMessages;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists the collections, and downloads each configured one that has a higher version. */
final class ReferenceDownloader extends TransferLoop {
  /** The collections to download, or null until the server has listed them. */
  private @Nullable Deque<String> names;

  ReferenceDownloader(SyncContext context, Observer observer, List<String> baseUrls) {
    super(context, observer, baseUrls);
  }

  @Override
  void startPass() {
    names = context.config.referenceCollections().isEmpty() ? new ArrayDeque<>() : null;
  }

  @Override
  boolean sendNextRequest() {
    if (names != null && names.isEmpty()) {
      return false;
    }
    send(
        names == null
            ? FileMessages.REFERENCE_PATH
            : FileMessages.getCollectionPath(names.element()),
        JSON_MEDIA_TYPE,
        null);
    return true;
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    Deque<String> remaining = names;
    if (remaining == null) {
      names =
          FileMessages.decodeCollections(body).stream()
              .filter(
                  listed ->
                      context.config.referenceCollections().contains(listed.name())
                          && isNewer(listed))
              .map(FileMessages.Document::name)
              .collect(Collectors.toCollection(ArrayDeque::new));
      route.recordSuccess();
      return;
    }
    FileMessages.Document document = FileMessages.decodeDocument(remaining.element(), body);
    if (isNewer(document)) {
      context.store.runUpdate(
          () ->
              context
                  .store
                  .getFiles()
                  .putCollection(document.name(), document.version(), document.content()));
      context.notifyListeners(
          listener -> listener.onReferenceDataChanged(document.name(), document.version()));
    }
    remaining.remove();
    recordProgress();
  }

  /** A repeat within the pass would download a collection again and again for a full disk. */
  @Override
  void handleFailure(boolean isPermanent) {
    if (names == null) {
      names = isPermanent ? new ArrayDeque<>() : null;
    } else if (!names.isEmpty()) {
      String name = names.remove();
      if (!isPermanent) {
        names.add(name);
      }
    }
  }

  private boolean isNewer(FileMessages.Document document) {
    return document.version() > context.store.getFiles().getCollectionVersion(document.name());
  }
}
