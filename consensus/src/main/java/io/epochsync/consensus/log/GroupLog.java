package io.epochsync.consensus.log;

import io.epochsync.consensus.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's persistent Raft state. Every change is a {@link LogRecord} that takes the same path
 * when it is made and when it is recovered. Changes are visible at once, and durable when the
 * write-ahead log has synced {@link #getWriteLocation}. Owned by the event loop.
 */
public final class GroupLog {
  /**
   * The commit index is saved after this many entries or bytes, to bound a restart's uncertainty.
   */
  private static final int COMMIT_SAVE_ENTRIES = 256;

  private static final int COMMIT_SAVE_BYTES = 4 << 20;

  private final WriteAheadLog wal;
  private final EntryTable entries = new EntryTable();
  private final NavigableMap<Long, Configuration> configurations = new TreeMap<>();
  private LogRecord.GroupState state;
  private Configuration configuration;
  private long commitIndex;
  private long bytesSinceSave;
  private long writeLocation;
  private long obsoleteLocation;
  private long syncedIndex;

  private Runnable writeListener = () -> {};
  private Runnable syncListener = () -> {};

  GroupLog(WriteAheadLog wal, LogRecord.GroupState state) {
    this.wal = wal;
    this.state = state;
    this.configuration = state.baseConfiguration();
  }

  public int getGroup() {
    return state.group();
  }

  public Member getMember() {
    return state.member();
  }

  /** Returns the group's first voters, or none if this replica has not learned them yet. */
  public List<Member> getInitialVoters() {
    return state.initialVoters();
  }

  public int getCurrentTerm() {
    return state.term();
  }

  public @Nullable Member getVotedFor() {
    return state.votedFor();
  }

  public boolean isDeleted() {
    return state.isDeleted();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the index before the first entry that the log keeps. */
  public long getBaseIndex() {
    return state.base().index();
  }

  public long getLastIndex() {
    return entries.getLastIndex();
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Returns the position of {@code index}, which must be from the base to the last index. */
  public LogPosition getPosition(long index) {
    return index == getBaseIndex() ? state.base() : new LogPosition(entries.getTerm(index), index);
  }

  /** Returns the latest configuration, committed or not. */
  public Configuration getConfiguration() {
    return configuration;
  }

  public Configuration getConfigurationAt(long index) {
    Map.Entry<Long, Configuration> latest = configurations.floorEntry(index);
    return latest == null ? state.baseConfiguration() : latest.getValue();
  }

  public boolean isConfigurationCommitted() {
    return configuration.index() <= commitIndex;
  }

  /** Returns the location of this group's latest record. */
  public long getWriteLocation() {
    return writeLocation;
  }

  /** Returns the index up to which the entries are on this node's disk. */
  public long getSyncedIndex() {
    return syncedIndex;
  }

  public boolean isSynced(long index) {
    return index <= getSyncedIndex();
  }

  public boolean contains(LogPosition position) {
    return position.index() >= getBaseIndex()
        && position.index() <= getLastIndex()
        && getPosition(position.index()).equals(position);
  }

  /** Sets the tasks that run when a write of this group's records starts, and after its sync. */
  public void setListeners(Runnable onWriteStarted, Runnable onSynced) {
    writeListener = onWriteStarted;
    syncListener = onSynced;
  }

  /** Returns the last index that is stored before {@code segment}, or the base index. */
  public long findLastIndexBefore(int segment) {
    return entries.findLastIndexBefore(SegmentFormat.toLocation(segment, 0));
  }

  /** Returns the last segment that can hold an entry up to {@code index}, even a discarded one. */
  public int findLastSegment(long index) {
    long lastIndex = Math.min(index, getLastIndex());
    long location = entries.contains(lastIndex) ? entries.getLocation(lastIndex) : 0;
    return SegmentFormat.getSegment(Math.max(location, obsoleteLocation));
  }

  /** Returns the size of the entries from {@code firstIndex} to {@code lastIndex}. */
  public long sumBytes(long firstIndex, long lastIndex) {
    long total = 0;
    for (long index = firstIndex; index <= lastIndex; index++) {
      total += entries.getLength(index);
    }
    return total;
  }

  /** Returns the last index of a batch from {@code firstIndex}: one entry, and more if they fit. */
  public long findBatchEnd(long firstIndex, long maxIndex, int maxBytes) {
    boolean isCached = isCached(firstIndex);
    long limit = isCached ? maxIndex : Math.min(maxIndex, entries.getEvictedIndex());
    long lastIndex = firstIndex;
    long bytes = entries.getLength(firstIndex);
    while (lastIndex < limit) {
      bytes += entries.getLength(lastIndex + 1);
      if (bytes > maxBytes) {
        break;
      }
      lastIndex++;
    }
    return lastIndex;
  }

  /** Returns whether the entries from {@code index} on are in memory. */
  public boolean isCached(long index) {
    return index > entries.getEvictedIndex();
  }

  public long getCachedBytes() {
    return entries.getCachedBytes();
  }

  public List<Entry> getCachedEntries(long firstIndex, long lastIndex) {
    List<Entry> result = new ArrayList<>((int) (lastIndex - firstIndex + 1));
    for (long index = firstIndex; index <= lastIndex; index++) {
      result.add(entries.getContent(index));
    }
    return result;
  }

  /**
   * Reads synced entries in the background. The result is empty if the log has dropped or replaced
   * any of them meanwhile. The future fails if the file is damaged.
   */
  public CompletableFuture<List<Entry>> readEntries(long firstIndex, long lastIndex) {
    long[] locations =
        LongStream.rangeClosed(firstIndex, lastIndex).map(entries::getLocation).toArray();
    int[] lengths =
        LongStream.rangeClosed(firstIndex, lastIndex).mapToInt(entries::getLength).toArray();
    return wal.readEntries(locations, lengths)
        .handle(
            (result, failure) -> {
              if (!entries.contains(firstIndex)
                  || !entries.contains(lastIndex)
                  || entries.getLocation(lastIndex) != locations[locations.length - 1]) {
                return List.of();
              }
              if (failure != null) {
                throw new CompletionException(failure);
              }
              return result;
            });
  }

  /** Drops the content of the synced entries up to {@code index} from memory. */
  public void evictThrough(long index) {
    if (index > entries.getEvictedIndex()) {
      long previousBytes = entries.getCachedBytes();
      entries.evictThrough(Math.min(index, getSyncedIndex()));
      wal.addCachedBytes(entries.getCachedBytes() - previousBytes);
    }
  }

  /** Stores {@code entry} at {@code index}, and discards the entries after it. */
  public void append(long index, Entry entry) {
    if (index <= commitIndex || index > getLastIndex() + 1) {
      throw new IllegalStateException(
          "group "
              + getGroup()
              + " cannot append index "
              + index
              + " with commit index "
              + commitIndex
              + " and last index "
              + getLastIndex());
    }
    wal.appendRecords(this, List.of(new LogRecord.GroupEntry(getGroup(), index, entry)));
  }

  /** Moves the last entries, whose content is {@code suffix}, to the newest segment atomically. */
  public void rewriteSuffix(List<Entry> suffix) {
    long index = getLastIndex() - suffix.size();
    List<LogRecord> records = new ArrayList<>();
    for (Entry entry : suffix) {
      records.add(new LogRecord.GroupEntry(getGroup(), ++index, entry));
    }
    wal.appendRecords(this, records);
  }

  public void advanceCommitIndex(long index) {
    if (index <= commitIndex) {
      return;
    }
    commitIndex = index;
    long savedIndex = state.commitIndex();
    if (index - savedIndex >= COMMIT_SAVE_ENTRIES
        || bytesSinceSave >= COMMIT_SAVE_BYTES
        || (configuration.index() > savedIndex && configuration.index() <= index)) {
      saveTerm(state.term(), state.votedFor());
    }
  }

  /** Saves a changed commit index, so that no leader can replace those entries after a restart. */
  public void saveCommitIndex() {
    if (commitIndex > state.commitIndex() && !wal.isDiskFull()) {
      saveTerm(state.term(), state.votedFor());
    }
  }

  public void saveTerm(int term, @Nullable Member votedFor) {
    save(
        new LogRecord.GroupState(
            getGroup(),
            getMember(),
            getInitialVoters(),
            term,
            votedFor,
            commitIndex,
            state.base(),
            state.baseConfiguration(),
            false,
            false));
  }

  /** Gives the empty log of a joining replica its starting configuration. */
  public void saveInitialVoters(List<Member> voters) {
    save(createInitialState(getGroup(), getMember(), voters));
  }

  /** Drops the entries up to {@code index}, which must be committed and in the durable state. */
  public void compactThrough(long index) {
    save(createState(getPosition(index), getConfigurationAt(index), false, false));
  }

  /** Drops all entries, because the state machine has installed a snapshot at {@code base}. */
  public void reset(LogPosition base, Configuration baseConfiguration) {
    save(createState(base, baseConfiguration, true, false));
  }

  /** Drops all entries and keeps the last position, with which the node answers restart guards. */
  public void delete() {
    save(createState(getLastPosition(), configuration, true, true));
  }

  static LogRecord.GroupState createInitialState(int group, Member member, List<Member> voters) {
    return new LogRecord.GroupState(
        group,
        member,
        voters,
        0,
        null,
        0,
        LogPosition.ZERO,
        Configuration.createInitial(voters),
        true,
        false);
  }

  LogRecord.GroupState getSavedState() {
    return state;
  }

  void save(LogRecord.GroupState newState) {
    wal.appendRecords(this, List.of(newState));
  }

  void onAppended(LogRecord content, long location, int length) {
    long previousBytes = entries.getCachedBytes();
    writeLocation = location;
    apply(content, location, length);
    wal.addCachedBytes(entries.getCachedBytes() - previousBytes);
  }

  /** Returns whether recovery found every entry between the base and the commit index. */
  boolean isContiguous() {
    return entries.getFirstIndex() == getBaseIndex() + 1 && commitIndex <= getLastIndex();
  }

  void recover(LogRecord content, long location, int length) {
    apply(content, location, length);
    entries.evictThrough(Long.MAX_VALUE);
    syncedIndex = getLastIndex();
  }

  void onWriteStarted() {
    writeListener.run();
  }

  void onSynced() {
    while (syncedIndex < getLastIndex() && wal.isSynced(entries.getLocation(syncedIndex + 1))) {
      syncedIndex++;
    }
    syncListener.run();
  }

  private LogRecord.GroupState createState(
      LogPosition base, Configuration baseConfiguration, boolean isReset, boolean isDeleted) {
    return new LogRecord.GroupState(
        getGroup(),
        getMember(),
        getInitialVoters(),
        state.term(),
        state.votedFor(),
        Math.max(commitIndex, base.index()),
        base,
        baseConfiguration,
        isReset,
        isDeleted);
  }

  private void apply(LogRecord content, long location, int length) {
    if (content instanceof LogRecord.GroupEntry stored) {
      applyEntry(stored.index(), stored.entry(), location, length);
    } else if (content instanceof LogRecord.GroupState newState) {
      applyState(newState, location);
    }
  }

  private void applyEntry(long index, Entry entry, long location, int length) {
    if (index < entries.getFirstIndex() || index > getLastIndex() + 1) {
      // Only in recovery: the entries in between were in a deleted segment.
      entries.restartAt(index);
    }
    entries.removeFrom(index);
    syncedIndex = Math.min(syncedIndex, index - 1);
    entries.add(entry, location, length);
    bytesSinceSave += length;
    if (configuration.index() >= index || entry.kind() == Entry.Kind.CONFIGURATION) {
      configurations.tailMap(index, true).clear();
      if (entry.kind() == Entry.Kind.CONFIGURATION) {
        configurations.put(index, entry.decodeConfiguration());
      }
      configuration = getConfigurationAt(index);
    }
  }

  private void applyState(LogRecord.GroupState newState, long location) {
    long baseIndex = newState.base().index();
    if (newState.isReset()) {
      obsoleteLocation = location;
      entries.restartAt(baseIndex + 1);
      configurations.clear();
    } else {
      long removedIndex = Math.min(baseIndex, getLastIndex());
      if (entries.contains(removedIndex)) {
        obsoleteLocation = entries.getLocation(removedIndex);
      }
      entries.removeThrough(baseIndex);
      configurations.headMap(baseIndex, true).clear();
    }
    syncedIndex = Math.clamp(syncedIndex, baseIndex, getLastIndex());
    state = newState;
    commitIndex = newState.commitIndex();
    bytesSinceSave = 0;
    configuration = getConfigurationAt(Long.MAX_VALUE);
  }
}
