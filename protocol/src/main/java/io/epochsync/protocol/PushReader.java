package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads a binary push. It checks the encoding, and not the rules for IDs and values. Every method
 * can throw {@link MalformedDataException}. Not thread-safe.
 */
public final class PushReader {
  private final ByteReader reader;
  private final List<String> teams;
  private final List<Mutation.History> histories;
  private final int mutationCount;
  private ByteReader element = new ByteReader(new byte[0]);
  private int elementCount;

  /** Reads what precedes the mutations of {@code body}. */
  public PushReader(byte[] body) {
    reader = new ByteReader(body);
    reader.readFormatVersion("push", PushCodec.FORMAT_VERSION);
    teams = readTable(ByteReader::readString);
    histories =
        readTable(input -> new Mutation.History(input.readString(), input.readValidString()));
    mutationCount = reader.readCount();
  }

  /** Returns the teams that the mutations name. The clients list them in order of first use. */
  public List<String> getTeams() {
    return teams;
  }

  public List<Mutation.History> getHistories() {
    return histories;
  }

  public int getMutationCount() {
    return mutationCount;
  }

  /** Advances to the next mutation. Returns false at the end of the body. */
  public boolean nextMutation() {
    if (elementCount++ < mutationCount) {
      element = reader.readSlice();
      return true;
    }
    requireEnd(reader, "the last mutation");
    return false;
  }

  /** Returns the encoded size of the current mutation. */
  public int getMutationBytes() {
    return element.getRemaining();
  }

  /** Reads only the key of the current mutation, or returns the empty string if it is malformed. */
  public String peekKey() {
    ByteReader copy = openElement();
    try {
      copy.readVarint();
      copy.readVarint();
      return copy.readString();
    } catch (MalformedDataException e) {
      return "";
    }
  }

  /** Reads the current mutation. The later ones stay readable if this fails. */
  public Mutation readMutation() {
    ByteReader input = openElement();
    int teamTag = input.readBoundedInt(2 * teams.size() + 1);
    int historyReference = input.readBoundedInt(histories.size());
    Mutation mutation =
        MutationCodec.readMutation(
            input,
            teamTag / 2 == 0 ? null : teams.get(teamTag / 2 - 1),
            (teamTag & PushCodec.CREATE_PATIENT_FLAG) != 0,
            historyReference == 0 ? null : histories.get(historyReference - 1));
    requireEnd(input, "the members of the mutation");
    if (mutation.findRestoreId() != null || !mutation.guards().equals(Guards.NONE)) {
      throw new MalformedDataException("the mutation has a flag that only the server may set");
    }
    return mutation;
  }

  private ByteReader openElement() {
    return new ByteReader(element.getArray(), element.getPosition(), element.getRemaining());
  }

  private <T> List<T> readTable(Function<ByteReader, T> entryReader) {
    int count = reader.readBoundedInt(Limits.MAX_MUTATIONS_PER_PUSH);
    List<T> entries = new ArrayList<>(1);
    while (entries.size() < count) {
      entries.add(entryReader.apply(reader));
    }
    return entries;
  }

  private static void requireEnd(ByteReader input, String predecessor) {
    if (input.hasRemaining()) {
      throw new MalformedDataException(input.getRemaining() + " bytes follow " + predecessor);
    }
  }
}
