package io.epochsync.core.partition;

import io.epochsync.core.model.TeamRef;
import java.util.List;

/** Data of {@code byteCount} bytes that a patient's home passes on to each of {@code teams}. */
public record FanOut(List<TeamRef> teams, long byteCount) {}
