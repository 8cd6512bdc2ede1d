package io.epochsync.protocol;

import java.util.Collections;
import java.util.List;

/**
 * The guards that a server has attached to a mutation.
 *
 * @param isEnforced false if a failure is only counted
 */
public record Guards(List<Guard> elements, boolean isEnforced) {
  public static final Guards NONE = new Guards(Collections.emptyList(), true);

  public boolean isEmpty() {
    return elements.isEmpty();
  }

  /** Returns about the encoded size of {@code guards}. */
  public static int estimateBytes(List<Guard> guards) {
    int byteCount = 0;
    for (int index = 0; index < guards.size(); index++) {
      byteCount += guards.get(index).estimateBytes();
    }
    return byteCount;
  }
}
