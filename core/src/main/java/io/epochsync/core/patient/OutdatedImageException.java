package io.epochsync.core.patient;

/** A checkpoint has replaced or deleted a page since its {@link PatientImage} was loaded. */
public final class OutdatedImageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  OutdatedImageException(long contentId, long pageId) {
    super("the store lacks page " + pageId + " of content " + contentId);
  }
}
