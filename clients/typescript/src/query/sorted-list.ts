const MAX_CHUNK_LENGTH = 512;

/**
 * A sorted list of distinct elements, in chunks that bound the cost of an insertion. Unlike a tree,
 * it can delete most of its elements within a few milliseconds.
 */
export class SortedList<T> {
  /** None is empty. */
  private chunks: T[][] = [];

  constructor(private readonly compare: (left: T, right: T) => number) {}

  insert(element: T): void {
    const { chunkIndex, index } = this.findPosition((other) => this.compare(other, element) < 0);
    const chunk = (this.chunks[chunkIndex] ??= []);
    chunk.splice(index, 0, element);
    if (chunk.length > MAX_CHUNK_LENGTH) {
      this.chunks.splice(chunkIndex + 1, 0, chunk.splice(MAX_CHUNK_LENGTH / 2));
    }
  }

  /** The list must contain `element`. */
  delete(element: T): void {
    const { chunkIndex, index } = this.findPosition((other) => this.compare(other, element) < 0);
    const chunk = this.chunks[chunkIndex] ?? [];
    chunk.splice(index, 1);
    if (chunk.length === 0) {
      this.chunks.splice(chunkIndex, 1);
    }
  }

  retain(predicate: (element: T) => boolean): void {
    this.chunks = this.chunks
      .map((chunk) => chunk.filter(predicate))
      .filter((chunk) => chunk.length > 0);
  }

  /** Visits the elements from the first for which `isBefore` is false, while `visit` returns true. */
  visitFrom(isBefore: (element: T) => boolean, visit: (element: T) => boolean): void {
    let { chunkIndex, index } = this.findPosition(isBefore);
    for (let chunk; (chunk = this.chunks[chunkIndex]); chunkIndex++, index = 0) {
      for (; index < chunk.length; index++) {
        if (!visit(chunk[index] as T)) {
          return;
        }
      }
    }
  }

  private findPosition(isBefore: (element: T) => boolean): { chunkIndex: number; index: number } {
    const { chunks } = this;
    const chunkIndex = Math.max(0, countLeading(chunks, (chunk) => isBefore(chunk[0] as T)) - 1);
    const chunk = chunks[chunkIndex] ?? [];
    const index = countLeading(chunk, isBefore);
    // The element at the position can be the first of the next chunk.
    return index === chunk.length && chunkIndex + 1 < chunks.length
      ? { chunkIndex: chunkIndex + 1, index: 0 }
      : { chunkIndex, index };
  }
}

/** Returns the number of elements that satisfy `predicate`, which all precede the others. */
function countLeading<T>(elements: readonly T[], predicate: (element: T) => boolean): number {
  let low = 0;
  for (let high = elements.length; low < high;) {
    const middle = (low + high) >>> 1;
    if (predicate(elements[middle] as T)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}
