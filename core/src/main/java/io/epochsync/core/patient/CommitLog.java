package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Who committed each recent version of a patient, and when. A review shows that. The commits stay
 * encoded, because a fold only appends. Not thread-safe.
 */
public final class CommitLog {
  /** Beyond this size, the older half is dropped. A commit takes about 4 bytes. */
  private static final int MAX_BYTES = 64 << 10;

  private long lastVersion;
  private long lastTimeMillis;
  private final Map<String, Integer> userIndexes = new LinkedHashMap<>();

  /** For each version up to the last: the index of its user, and the time since the previous. */
  private final ByteWriter commits = new ByteWriter(64);

  /** {@code user} is empty if it is unknown. */
  public record Commit(String user, long timeMillis) {}

  /** Returns the known commits by version. */
  public NavigableMap<Long, Commit> decodeCommits() {
    List<String> users = List.copyOf(userIndexes.keySet());
    List<Commit> decoded = new ArrayList<>();
    long timeMillis = 0;
    for (var reader = new ByteReader(commits.getArray(), 0, commits.size());
        reader.hasRemaining(); ) {
      String user = users.get(reader.readVarintAsInt());
      timeMillis += reader.readSignedVarint();
      decoded.add(new Commit(user, timeMillis));
    }
    NavigableMap<Long, Commit> byVersion = new TreeMap<>();
    for (Commit commit : decoded) {
      byVersion.put(lastVersion - decoded.size() + 1 + byVersion.size(), commit);
    }
    return byVersion;
  }

  /** Starts the log after {@code version}, whose commit is unknown. */
  void restartAfter(long version) {

    lastVersion = version;
    clearCommits();
  }

  /** Records {@code entry}, which has taken the next version. */
  void addCommit(JournalEntry entry) {
    if (entry.timeMillis() == 0) {
      restartAfter(entry.version());
      return;
    }
    if (commits.size() > MAX_BYTES) {
      List<Commit> all = List.copyOf(decodeCommits().values());
      clearCommits();
      for (Commit commit : all.subList(all.size() / 2, all.size())) {
        appendCommit(commit.user, commit.timeMillis);
      }
    }
    lastVersion = entry.version();
    appendCommit(entry.user(), entry.timeMillis());
  }

  void read(ByteReader reader) {

    lastVersion = reader.readVarint();
    lastTimeMillis = reader.readVarint();
    reader.readStrings().forEach(user -> userIndexes.put(user, userIndexes.size()));
    commits.writeRaw(reader.readBytes());
  }

  void write(ByteWriter writer) {
    writer
        .writeVarint(lastVersion)
        .writeVarint(lastTimeMillis)
        .writeStrings(userIndexes.keySet())
        .writeVarint(commits.size())
        .writeRaw(commits);
  }

  private void appendCommit(String user, long timeMillis) {
    commits
        .writeVarint(userIndexes.computeIfAbsent(user, _ -> userIndexes.size()))
        .writeSignedVarint(timeMillis - lastTimeMillis);
    lastTimeMillis = timeMillis;
  }

  private void clearCommits() {
    commits.clear();
    userIndexes.clear();
    lastTimeMillis = 0;
  }
}
