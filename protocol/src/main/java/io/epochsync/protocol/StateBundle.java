package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a bundle: the whole states of several patients, which share one table of words. It
 * is a {@link ChangeBlock} with one change for each state, whose offset, user and time are unused.
 */
public final class StateBundle {
  private StateBundle() {}

  /** Encodes {@code states}, each of which must be whole. */
  public static byte[] encode(List<Event.State> states) {
    return appendStates(BlockWriter.acquireWriter(), states);
  }

  /**
   * Returns the states of {@code keptPatients} in {@code bundle}, and then {@code addedStates}. The
   * result has no data of the bundle's other patients.
   */
  public static byte[] update(
      byte[] bundle, Set<String> keptPatients, List<Event.State> addedStates) {
    BlockWriter writer = BlockWriter.acquireWriter();
    writer.addBlock(
        bundle,
        0,
        Long.MAX_VALUE,
        new ChangeBlock.Filter() {
          @Override
          public boolean affectsPatient(String patient) {
            return !keptPatients.contains(patient);
          }

          @Override
          public boolean dropsAffectedChanges() {
            return true;
          }

          @Override
          public Event.@Nullable Change filterChange(Event.Change change) {
            return null;
          }
        });
    return appendStates(writer, addedStates);
  }

  static List<Event.State> decode(byte[] bundle) {
    new ByteReader(bundle).readFormatVersion("bundle", ChangeBlock.FORMAT_VERSION);
    List<Event.State> states = new ArrayList<>();
    for (Event.Change change : ChangeBlock.decode(bundle, 0)) {
      states.add(Event.State.ofWhole(change.patient(), change.version(), change.operations()));
    }
    return states;
  }

  private static byte[] appendStates(BlockWriter writer, List<Event.State> states) {
    BlockContent content = writer.content;
    for (Event.State state : states) {
      if (!state.first() || !state.last()) {
        throw new IllegalArgumentException("the state of " + state.patient() + " is a chunk");
      }
      content.addChange(
          new Event.Change(state.patient(), state.version(), "", 0, state.records(), 0));
    }
    for (int index = 0; index < content.changeCount; index++) {
      content.offsets[index] = index;
    }
    return writer.finishBlock();
  }
}
