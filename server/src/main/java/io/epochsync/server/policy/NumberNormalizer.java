package io.epochsync.server.policy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;

/**
 * Creates one kind of node for equal numbers, because the validator compares the numbers inside an
 * array or an object by their classes too.
 */
final class NumberNormalizer extends JsonNodeFactory {
  static final NumberNormalizer INSTANCE = new NumberNormalizer();

  private static final long serialVersionUID = 1;
  private static final double MAX_EXACT_INTEGER = 0x1p53;

  private NumberNormalizer() {}

  @Override
  public NumericNode numberNode(int value) {
    return numberNode((long) value);
  }

  /** Throws {@link NumberFormatException} for an infinite {@code value}, as some keywords would. */
  @Override
  public NumericNode numberNode(double value) {
    if (Double.isInfinite(value)) {
      throw new NumberFormatException("the number exceeds the range of a double");
    }
    return value == Math.rint(value) && Math.abs(value) <= MAX_EXACT_INTEGER
        ? numberNode((long) value)
        : super.numberNode(value);
  }
}
