package io.epochsync.core.patient;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list that decodes a source at each access. It needs about {@link
 * Basis#estimateBytes}, while decoded sources with short keys need five times that.
 */
final class EncodedSources extends AbstractList<Basis.Source> implements RandomAccess {
  private static final RecordCodec<Basis.Source> CODEC = RecordCodec.of(Basis.Source.class);

  private final byte[] bytes;
  private final int[] offsets;

  EncodedSources(List<Basis.Source> sources) {
    ByteWriter writer = new ByteWriter();
    offsets = new int[sources.size()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = writer.size();
      CODEC.write(sources.get(index), writer);
    }
    bytes = writer.toByteArray();
  }

  @Override
  public Basis.Source get(int index) {
    return CODEC.read(new ByteReader(bytes, offsets[index], bytes.length - offsets[index]));
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
