package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * An immutable list that decodes an element at each access. The sources and guards of a basis then
 * need about {@link Basis#estimateBytes}, while decoded ones with short names need five times that.
 */
final class EncodedList<T> extends AbstractList<T> implements RandomAccess {
  private final byte[] bytes;
  private final int[] offsets;
  private final Function<ByteReader, T> decoder;

  EncodedList(
      List<T> elements, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    this.decoder = decoder;
    ByteWriter writer = new ByteWriter();
    offsets = new int[elements.size()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = writer.size();
      encoder.accept(elements.get(index), writer);
    }
    bytes = writer.toByteArray();
  }

  @Override
  public T get(int index) {
    return decoder.apply(new ByteReader(bytes, offsets[index], bytes.length - offsets[index]));
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
